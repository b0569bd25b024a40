# A resume lost a stock key's lock, and a restart completed a refused prevote

**Found by:** a model that wrote none of the code, testing [the lock on every replica](replica-misses-stock-lock.md).

**Symptom:** After a resume, a replica accepted a prevote against the lock. Its peers refused it until one restarted. The chain then forked.

**Causes:** A new epoch passed on no lock. And a refusal is not logged, so a peer proof or a resume completes the refused vote.

**Fix:** A replica applies the locks in its peers' replies to a Join. A recorded prevote keeps its slot, since it may have been released,
but one that conflicts with a lock is issued only if a peer has issued it, a replica has checked it against that lock, an exempt node
requests it, or an RPC shows a later polka. Acknowledgements carry the lock, so the signing replica knows those of its majority.
A migration, whose target takes carried votes as issued, omits such a prevote, or refuses if the chain may need it.
A check at acceptance was rejected: a recorded vote does not name its node, so it would also close the slot of a legitimate prevote.

**Test:** `TestResumeKeepsLockOfPeers`, in `signer/lease` and in `test/stock`. `signer/lease/recorded_prevote_test.go`.
`test/stock` `TestPeerProofCompletesNoRefusedPrevote` and `TestMigrationCarriesNoRefusedPrevote`.

**Cost:** A chain that needs a withheld prevote (`test/known/stock_refused_prevote.py`) halts until the key moves to a key file, whose export signs it. That includes a locked
node's legitimate prevote for nil, if all replicas restart before one has logged it as issued.

**Why that halt stays:** The slot could get the locked block only if the recorded prevote was certainly never released. The logs are the same
if an exempt node had asked for it, and the restarted peer had acknowledged it and then lost that write. Avoiding the record takes a
read of a majority's locks before each prevote after round 0, which is a new step of the protocol.
