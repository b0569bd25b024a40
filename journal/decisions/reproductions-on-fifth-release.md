# The independent reproductions on release 0.5.0

**Problem.** Models that wrote none of the product left 216 scripts for the bugs of 0.2.0, and 125 for those of 0.4.0. They are not in this repository. Some no longer reached their
checks, and the [ported lying peers](promise-check-on-mesh.md#the-ported-reproductions) had not been kept, so eleven guards could not run.

**Method.** All 216 ran on seven saturated cores, about ten at a time, and five of the 125 whose triggers had changed. A script was changed only in a copy.
With only `--never-reset` and the copy of `k31_backups_refused`, 192 of the 216 passed at `e1fb0c45`. With the changes below, 212 passed at `96a64641`, and all five of the others at `afaea547`. No failure was a regression.

## What does not pass

| Script | Result | Why |
|---|---|---|
| `signer/known_k43_silent_replica` | Fails | The known issue of a silent replica, as on 0.3.0 and 0.4.0 |
| `stock/expired_lease_keeps_chain_halted` | Fails | The listed limit of an expired lease, as on 0.3.0 and 0.4.0 |
| `stock/old_cluster_signs_after_recover` | Fails in some runs | The known issue of a lease that lapses soon after its claim. The old cluster signs nothing |
| `node/takeover_drop_unrecorded` | Set-up error | The follower has the rival transaction from the lanes, and rightly refuses its own. The `unknown` of `tx_status` is a known issue, with its own test |

At `afaea547`, 211 passed, and `paused_node_executes_twice` was stopped before its end. While disk syncs took up to 180 ms, `absent_replica_stays_retired` and `expired_lease_keeps_chain_halted` timed out waiting for a CometBFT node's blocks. Repeated once, the first passed, and the second failed as above.

## The changes

| Script | What had changed | The copy |
|---|---|---|
| Four that import a new key without a history, and the shared set-up of the later CometBFT scripts | That import needs a statement | Adds `--never-reset`, which is true in each |
| `reuse_restarts_at_genesis` | So does a recovery from a home without a pin | The same |
| `slash_results_unreadable` | `--former-height` is gone | Corrects the pin with `--never-launched`, while the replica runs |
| `migration_drops_mark` | A reset is refused | Resets with 0.3.0, upgrades, and confirms the pin. The migration succeeds |
| `claim_floor_after_plain_restore` | A resume needs complete logs | Generates the key instead of importing it |
| `k01_two_copies_claim` | A [nonce claim](nonce-claim.md) signs one message twice | **Counts different messages, not signatures** |
| `migrate_retires_signing_target` | Once, its timeout of 5 s preceded the key's delivery | Repeats the recovery until the key is delivered |
| `k65_empty_blocks_in_backlog` | Transfers can commit before their batch is answered | Searches from the height before the request |
| `gap_quota_in_halt` | A halted chain admits about 1 MiB | Fills the quota of a pool of 20,000 instead of 100,000 |
| `takeover_expires_as_gap` | The same, and no node takes over for another | Halves the transfers, and resends after a refusal. **It is weak now:** they commit before their gap could expire. In 1 of 12 runs a resend was refused for 20 s, for no known cause |
| `k31_backups_refused` | The lanes can refuse a burst | Resends from the first refusal, and requires a backlog at the kill |
| `lagging_node_commits_in_outage` | In six of six runs the burst came over 1 s after the signer's return. In one with a log, a node applied the stalled block 0.8 s after its peer | Waits 3 s for the burst. The follower's limit is unchanged. It shows a known race, and so can fail |
| `genesis_corrected_after_nil_rounds` | The correction is refused after round 0 | Requires that refusal of every cluster, and then a launch of the first genesis |
| `k17_downgrade_after_recovery` | 0.3.0 does not connect to 0.5.0 | Returns all replicas together. Release 0.3.0 refuses the homes |
| `k18_resume_beside_previous_release` | The same | Uses 0.4.0, and both command lines. Each resume is refused for the mixed releases, before the logs are judged |
| `repeated_export_abandons_lock` | An RPC that is down refuses the first export | Attaches it afterwards |
| `downgrade_before_first_block` | `data/mempool` stays, with a newer version | Waits for `data/stream` instead. Release 0.3.0 refuses the home |

## The lying peers

They were ported again, with their original limits. Four open their own connections, and seven run a node with hooks. No build with a restored fault was tried.

| Script | Evidence that it reaches the code |
|---|---|
| `catchup_response_memory` | The unsolicited response raised the memory by 123 MiB, of 512 allowed |
| `decoy_vote_evades_slashing`, `early_double_vote_unpunished` | Evidence committed, and the validator left the set |
| `false_parity_halts_chain` | One node got a false recipe, the proposer served no part, and the block had a polka |
| `false_snapshots_block_catchup` | The node asked the liars for their snapshots, and for a state proof |
| `intercepted_floods_block_resumption` | The nearest node dropped forwarded statements |
| `large_claims_stall_chain` | The nodes refused 1,742 routed payloads |
| `pacer_debt_outlasts_peer` | Up to 16,000 requests a second on each connection got 1.2 MB of answers |
| `statement_path_bans_sentries` | The sentries forwarded waves of 91 to 95 hashes |
| `handshake_semaphore_blocks_peers`, `padded_records_block_discovery` | Their messages are unchanged |
