# B96: a peer forwards polls first and drops the answers

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** Validators that shared one relay made no block for 60 s after a short pause, while a nearer peer without stake passed on their flooded challenges.

**Cause.** Only the first asker of a nonce got answers, and it also chose the scope. Strangers could fill the poll table, and used the flood
budget of relays without stake.

**Fix.** Later askers get the answers too, and can widen the scope. A full table evicts its oldest poll, those of strangers first. Each relay has its
own flood budget. The first version answered later askers in every flood. In the halt of `congested-bare-quorum.json`, with 14 nodes, statements
then took 400 to 1,500 kB/s per node and starved catch-up. Now the nonce selects the *redundant* floods, so all nodes of a path agree: all with up to
five peers, down to one in 16, or one in four if the first asker has no stake. With over 16 peers, only the relays and one in 16 other later askers are answered.
A peer could then choose nonces that made all its 16 floods a second redundant. A second budget admits only the share that random nonces would give.
A flood that it refuses still starts when another peer passes it on.

**Tests.** `TestAnswerFloodDespiteStranger`, `TestFewFloodsOfFullMeshAreRedundant`, `TestChosenNoncesGainNoRedundantFloods`.

**Cost.** A redundant flood brings its statements to every relay about three times (computed), and in a network of up to 17 nodes over every link.
An interceptor still delays a resumption until the next redundant flood.
If an intercepted flood must cross a link between two large halves of a network through a node that is no relay, it succeeds only by the draw.
