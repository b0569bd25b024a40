# Transactions that proposers omitted closed their node

**Found by:** a model that wrote none of the code, testing external applications.

**Symptom:** After 10 KB that no proposer would include, a node refused every submission as congested for 600 blocks of an idle chain.

**Cause:** They counted as a backlog that does not drain, and without fees no transaction could outrank them.

**Fix:** Those that a later local transaction has passed do not count. While none commits, the node accepts one every 5 blocks.
A second check showed that the sender of the omitted ones can take each such turn, so none count either while the last two blocks are empty.

**Test:** `TestOmittedTransactionsAreNoCongestion`.

**Open:** That sender still closes a node while blocks hold other nodes' transactions (`test/known/omitted_backlog.py`). The node
cannot tell this from blocks that the application's own limit fills, where accepting more would let accepted transactions expire.

**Cost:** The node still refuses until that one has committed, and for 5 more blocks if it is omitted too.
