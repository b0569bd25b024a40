# A CometBFT key resumes only with complete logs, and leaves only after a new precommit

**Problem.** Two truthful commands signed a slot twice. `signer resume` accepted [visibly lost logs](../limits/stock-lost-vote.md) if all replicas
and nodes answered. After [a recovery back](../bugs/unrecorded-return-of-stock-key.md), a lagging RPC confirmed the old lease, and `key export` wrote an obsolete mark.

**Resume.** It needs a majority of complete logs, whose highest mark covers every vote that an RPC, a commit or a stop shows. A launch needs none,
unless the key is seen to have voted. A chain that needs the key otherwise stays halted.

| Option | Result |
|---|---|
| Require the existing "intact" majority, each log covering the shown vote | By reading: it refuses one lost log beside a lagging one, and every import |
| Count a log that has never held a lease as intact | By reading: a reference RPC would resume an imported key with no operator |
| A separate rule for completeness | Chosen |

**Recovery.** Each replica logs the first height above its mark, and clears it when a commit from that height on has its cluster's tag. Until then, exports,
migrations and resumes are refused. A lagging node can get new signatures, but no commit has those. This replaces the inspection of RPCs, its retries and the
discarding of the lease, so [a repeated recovery keeps the lease](../bugs/repeated-recovery-ends-lease.md). Replicas of 0.3.0 do not log the height.

**Wrong guesses.** Partial locks were expected to become unnecessary. They stay: a state file has one vote and may lack the lock, and 0.3.0 may have stored them.
`spec/resume.pml` models Haltsafe chains; the rule is in the `HALT` part of `spec/lease.pml`.
The tests of three key holders restarted replicas on other listen addresses, which makes logs count as copies. They now keep the addresses.

**Found afterwards, with the real binary.** One replica of 0.3.0 beside two upgraded ones granted a resume on deleted logs. Its peers adopted the
lease, and the key prevoted a second block. The command now refuses such a replica (`TestResumeBesidePreviousReleaseIsRefused`); its status still advises the resume.
A repeated `key reuse` initialized the key again unless it held a lease. After a restart in a halt, that made complete logs incomplete for good
(`TestMockChain/RepeatedReuseKeepsLogsComplete`). It now spares logs with a lease if the entry has its first revision: at a later one, the key may have left and returned.
The command line of 0.3.0 exported a recovered key from upgraded replicas, which now refuse its retirement (`TestPreviousReleaseExportsNoRecoveredKey`).
Replicas of 0.3.0 open an upgraded log and drop the recovery's height. [Log version 4](pins-of-earlier-releases.md#binaries-of-030) has since ended that.

**Cost.** Copying or moving two replicas at once, or `--no-history`, now has no remedy in the signer during a halt. The same holds between a growth and the key's next vote.
`TestRandomAdministration` ends a run in that halt, if at least two logs were lost or moved.

**Tests.** `test/stock`: `TestMockChain/ResumeOnLostLogsIsRefused` and `TestReturnToFormerCluster/LaggingRPCConfirmsNoRecord`.
The reproduction `claim_floor_after_plain_restore` resumed a key without history in its set-up. Its adapted copy imports a state file, and keeps its check.
