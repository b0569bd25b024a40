# Which double signatures of CometBFT keys a refusal removes

## Problem

A model's review doubted that the listed limits were limits, and named a refusal for each. Each was checked on this tree, also beside release 0.4.0.

| Case | Result |
|---|---|
| A home that names no genesis or block (K5, K10) | [Refused](../bugs/home-that-names-no-chain.md), also [for a first block](../bugs/reset-repeats-first-block.md) |
| Resets by 0.2.0 and 0.3.0, and a relaunched key (K6 to K8) | [Already refused](pins-of-earlier-releases.md) |
| A replica or command line of 0.3.0 (K9, K18), or a return to it (K17) | Refused by the protocol version, and by log version 4 |
| A launch on lost logs (K12) | [Refused](../bugs/launch-on-lost-logs.md) |
| A clone beside a reference RPC (K13) | [Deleted](../bugs/reference-rpc-resumes-clone.md) |
| A recovery from an old backup (K15) | [Fixed](../bugs/recovery-from-older-backup.md) |
| Old replicas return after a recovery (K14); a copy on 0.2.0 (K16); an outdated state file (K12) | Open: see below |
| `--no-history` after a reset (K5, K10) | [Refused](../bugs/import-without-history.md) |

## Beside release 0.4.0

The refusals of resets were written as if 0.3.0 were the previous release. 0.4.0 lacks them too, and had the same protocol version, so nothing could tell it apart.
Both services now have versions 4 and 5, and the control version is 2.

| 0.4.0 would | Now |
|---|---|
| Move a key without its former pins, or discard a trust root's block, with its command line | Upgraded replicas let that command line only read |
| Grant a launch on a reset chain, which upgraded peers adopt | `signer resume --height` needs every running replica upgraded |
| Take a recovered key without its block, and reject the registry on its witness | A recovery, or a move with a block hash, needs an upgraded target |
| Sign under an unconfirmed pin after a downgrade | It refuses log version 4 |

A cluster has the guards against a reset only once its last replica is upgraded.

## Failed attempt: an operator for each claim without complete logs (K14, K16)

The attempt added `hasCompleteLogs` to the conditions of a claim. Eleven of the lease's tests of claims then failed, among them `TestSimulation` and
`TestRestoredClusterClaimsWithoutResume`: no restored cluster, recovered key or key without a history signs again. A statement to end that wait was not built, for these reasons:

- **K14 is no double signature.** The old replicas claim only after ten commits without the key, and the new cluster stops at their first precommit. Replicas
  that return with intact logs, and find none of the new cluster's precommits, would still claim. To exclude them, every cold start would need an operator.
- **K16 stays.** The copy on 0.2.0 asks nobody, and can start after the statement. Its claim and ours then meet as before. The two precommits are for one block, and CometBFT makes no evidence of them.
- Each unattended restore would cost the key every block until an operator comes, on a chain that may jail it, or halt for lack of it.

## Failed attempt: no resume for an imported key (K12)

An outdated state file equals a final one, so the only refusal is to let no imported key resume before it has had a lease. The attempt took a log with a mark, but without a lease, as incomplete.
`test/known/stock_outdated_state_file.py` then refused the resume for 90 s even with the final file, and three of the lease's tests failed.

A chain that needs a key halts when the key's signer stops, and no key claims on a halted chain. So every move of such a key from a key file, tmkms or Horcrux would halt its chain for good.
The import is also the only remedy for [lost logs](../bugs/final-state-file-after-lost-logs.md) that needs no other operator. The attempt was dropped.

The window is small: a file that lacks a committed precommit, or a vote that any node shows, is refused already.

## Reproductions

Two needed adapted copies, with unchanged checks, and then pass. `repeated_export_abandons_lock` attaches its RPC after the first export, since an RPC that is down now
refuses that export. `repeated_recovery_lifts_stop_height` gives the first recovery 2 s, since a nonce claim ends within its 15 s.
Three end at a refusal of their trigger: the command line of 0.3.0, a migration to replicas of 0.4.0, and a corrected genesis after round 0.
