# B96: a peer forwards polls first and drops the answers

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** Validators that shared one relay made no block for 60 s after a short pause, while a nearer peer without stake passed on their flooded challenges.

**Cause.** Only the first asker of a nonce got answers, and it also chose the scope. Strangers could fill the poll table, and used the flood
budget of relays without stake.

**Fix.** Later askers get the answers too, and can widen the scope. A full table evicts its oldest poll, those of strangers first. Each relay has its
own flood budget. Answering every later asker of a flood was rejected for large networks, where each node would then get every statement about five
times: a node with over 16 peers answers the relays, and one in 16 of the others. No peer can influence that draw.

**Tests.** `TestAnswerFloodDespiteStranger`.

**Cost.** A flood brings its statements to every relay about three times (computed, not measured), and in a network of up to 17 nodes over every link.
If an intercepted flood must cross a link between two large halves of a network through a node that is no relay, it succeeds only by the draw.
