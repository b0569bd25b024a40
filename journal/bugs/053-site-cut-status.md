# In a site cut, a signing key counted as idle

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Status reported no node for a key in every block, and `key remove` deleted it. `detach` removed a last node that was on an
unreachable replica, or that had no RPC.

**Cause:** What an unreachable key holder knew counted as zero.

**Fix:** Guards require the status of a majority and of every running key holder. The display uses the witness's count of nodes while a key
holder is missing, and otherwise says unknown. `detach` treats an unobserved node as connected, and an unknown chain as one that needs the
key.

**Tests:** `TestSiteCutRefusesCommandsThatMayStopKey`, `TestWitnessShowsNodeOfUnreachableKeyHolder` and
`TestDetachmentKeepsLastNodeThatIsUnobserved`.

**Cost and alternatives:** In a cut, `key remove` is refused, and `revoke`, `detach` and `rotate admin` need `--stop-signing`. A guard waits
until each replica has run for 2 s, so that its nodes have connected.
