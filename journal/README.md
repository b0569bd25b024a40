# Journal

The journal records why Haltsafe is built as it is: the problem, each option with its numbers, and what failed. An entry describes the code of
its time, and is not kept current. The [manual](../README.md#documentation) describes today's product, and the [known issues](../docs/known-issues.md) list what is open.

| Directory | One file for each | Status |
|---|---|---|
| [decisions](decisions) | Design decision or measurement | *current*, or *superseded* by a later decision |
| [limits](limits) | Limit that no design can remove, with the argument | *current* |
| [bugs](bugs) | Bug, with its cause, fix and test | *fixed*, *open*, or *code replaced*: the mechanism that had the bug is deleted |

Entries often name a release by its commit: `229d78f` is 0.1.0, `2c8fdea` is 0.2.0, `a30c9c97` is 0.3.0, and `7df23c41` is 0.4.0. Entries from the switch to the mesh until [rules version 5](decisions/release-0.5.0.md) say 0.4.0 and rules version 4 for work that is in 0.5.0. Relays, chunks, forwarding and backups of
transactions belong to the data path that [0.5.0 deleted](decisions/mesh-switch.md). *Stock* means unmodified CometBFT. Labels such as POOL-3 or K24 number the reports of the models that tested 0.4.0, which are not in the repository. Give a new entry a row below.

## Read these first

| Entry | It explains |
|---|---|
| [What existing signers do, and why this one differs](decisions/prior-art.md) | Why a high-water mark in a file is not enough |
| [Replicating the signer without a leader](decisions/signer-replication.md) | Each replication rule, with the schedule that breaks the design without it |
| [Custody claims and migration](decisions/custody-claims.md) | How the chain tells a restored cluster that it may sign |
| [The halt proof](decisions/halt-proof.md) | How other validators tell it when the chain is halted |
| [Thresholds, first claims and budgets](decisions/recovery-thresholds.md) | The power that such a proof needs, and the forks that a lower threshold allowed |
| [Replicas that trust no node](decisions/untrusted-nodes.md) | Why replicas verify the chain themselves |
| [The lease of a stock key](decisions/stock-lease.md) | The same protection on a chain that knows nothing of it |
| [Consensus: keeping every key in every commit](decisions/consensus.md) | Where consensus departs from Tendermint, so that a failover costs no block |
| [Statements that cannot be replayed](decisions/signed-statements.md) | How a node knows that the chain is halted, or that its state is the latest |
| [Mesh and lanes](decisions/mesh-and-lanes.md) | Why transactions travel ahead of consensus, on a mesh |
| [The full network in virtual time](decisions/virtual-time.md) | How the real code is measured at 200 and 1,000 validators on one machine |
| [The promise check on the mesh](decisions/promise-check-on-mesh.md) | What a check of clients' records found |

All entries, by component:

- [Signer: records, proofs and migration](#signer-records-proofs-and-migration)
- [Signer: commands, status and audit](#signer-commands-status-and-audit)
- [Signer: CometBFT keys](#signer-cometbft-keys)
- [Consensus and halts](#consensus-and-halts)
- [Networking](#networking)
- [Transactions and the pool](#transactions-and-the-pool)
- [RPC and clients](#rpc-and-clients)
- [Storage, catch-up and ABCI](#storage-catch-up-and-abci)
- [Staking, genesis and upgrades](#staking-genesis-and-upgrades)
- [Tests and measurements](#tests-and-measurements)

## Signer: records, proofs and migration

| Decision | Status |
|---|---|
| [Custody claims and migration](decisions/custody-claims.md) | current |
| [Announcements: a veto that repeats until the next claim](decisions/announcements.md) | current |
| [Round windows: a proof against clones](decisions/round-windows.md) | current |
| [Shorter windows, requested in ranges](decisions/window-ranges.md) | current |
| [The halt proof](decisions/halt-proof.md) | partly superseded by [recovery-thresholds](decisions/recovery-thresholds.md) |
| [Proving a height to a replica](decisions/height-proofs.md) | current |
| [Migrating 600 keys on a live chain](decisions/large-migration.md) | current |
| [One genesis for each chain ID](decisions/one-genesis-per-chain-id.md) | current |
| [A signer runs beside one previous release](decisions/one-previous-release.md) | current |
| [Double signatures that outlived the permanent pin](decisions/pins-of-earlier-releases.md) | current |
| [What existing signers do, and why this one differs](decisions/prior-art.md) | current |
| [Thresholds, first claims and budgets](decisions/recovery-thresholds.md) | current |
| [One safety package, and a test for every condition](decisions/safety-core.md) | current |
| [A sync per vote against group commit](decisions/signer-group-commit.md) | current |
| [The signer's log format](decisions/signer-log.md) | current |
| [One credential and one connection for many keys](decisions/signer-many-keys.md) | current |
| [Leaderless acknowledgement against a Raft log](decisions/signer-raft.md) | current |
| [Replicating the signer without a leader](decisions/signer-replication.md) | current |
| [Noticing a restore from local evidence](decisions/signer-restore-evidence.md) | current |
| [A replica's restart at 10,000 keys](decisions/signer-resynchronization.md) | current |
| [Where the signer's time goes](decisions/signer-speed.md) | current |
| [No threshold keys](decisions/threshold-keys.md) | current |
| [Replicas that trust no node](decisions/untrusted-nodes.md) | current |

| Limit | Status |
|---|---|
| [An operator's false statement replaces a proof](limits/false-statement.md) | current |
| [Some halts need a command or a lost block](limits/halts-that-need-an-operator.md) | current |
| [A witness that lies causes a double signature](limits/lying-witness.md) | current |
| [A key without any record cannot know of a reset](limits/reset-without-record.md) | current |
| [More than two thirds must return after restores](limits/resumption-threshold.md) | current |
| [A rollback that leaves no trace can sign twice](limits/silent-rollback.md) | current |
| [Clusters without a common operator name can be rolled back together](limits/unnamed-operator.md) | current |

| Bug | Status |
|---|---|
| [An expired trust root rejected a bare quorum](bugs/011-bare-quorum-and-expired-root.md) | **partly open** |
| [A key misses blocks while two replicas run](bugs/024-silent-replica.md) | **open** |
| [Keys miss blocks of the main job](bugs/missed-vote-in-main-job.md) | narrowed; **open** on a starved host |
| [A bare quorum on slow links resumes after over 30 s](bugs/windows-delay-slow-resumption.md) | **open**, narrowed |
| [A distant key misses blocks that commit in round 3 or later](bugs/distant-key-misses-late-rounds.md) | fixed |
| [A live migration misses a block, since the source has the target's window](bugs/source-takes-window-of-target.md) | fixed |
| [Collections of grants exceed a live chain's budget for broadcasts](bugs/grants-exceed-broadcast-budget.md) | fixed |
| [Claims reach the proposer a block late](bugs/late-claims.md) | fixed |
| [Many keys on a thin link never resume a halted chain](bugs/thin-signer-link-in-halt.md) | **open**, narrowed |
| [Many keys on a thin link missed every block of a live chain](bugs/thin-signer-link-misses-live-chain.md) | **open** |
| [A trust root at height 2 refuses nodes that have lost the first commit](bugs/trust-root-above-genesis.md) | **open** |
| [With 10 s blocks, a restart of the signers alone halts the chain for 32 s](bugs/grace-after-quiet-period.md) | fixed |
| [A fast rolling restart misses blocks that commit in round 3 or later](bugs/rolling-restart-in-late-rounds.md) | **open** |
| [A large live migration missed blocks](bugs/025-live-migration-misses-blocks.md) | **partly open** |
| [A home from before its chain let a key sign a reused chain ID](bugs/home-that-names-no-chain.md) | **partly open** |
| [Eight ways in which a clone stayed unfenced beside its original](bugs/clone-outlasts-veto.md) | **partly open** |
| [Windows stalled a key whose replica was cut off from its peers](bugs/windows-beside-cut-off-replica.md) | fixed |
| [A key without a history restarted its chain at height 1](bugs/001-restart-at-genesis.md) | fixed |
| [One replica signed alone beside the other two](bugs/002-majorities-around-growth.md) | fixed |
| [Operator statements had no scope and no end](bugs/003-statement-scope.md) | fixed |
| [A moved witness never vetoed](bugs/004-moved-witness-veto.md) | fixed |
| [A live migration dropped the source's mark](bugs/005-migration-drops-mark.md) | fixed |
| [Attesters that migrated live forgot a pending claim](bugs/006-forgotten-pending-claim.md) | fixed |
| [A disk clone had its original's identity](bugs/007-unreadable-platform-uuid.md) | fixed |
| [A single replica released a vote whose sync had failed](bugs/008-replayed-vote.md) | fixed |
| [A halted migration of 400 keys left the target unable to start](bugs/009-handover-snapshot-size.md) | fixed |
| [A relaunched chain halted if a signer restarted after block 1](bugs/010-relaunch-restart.md) | fixed |
| [Ordinary restores counted as intact](bugs/012-undetected-restores.md) | fixed |
| [`signer grow` could halt the chain for good](bugs/013-grow-needed-key.md) | fixed |
| [A migration gave the key to a target that could not sign](bugs/014-unready-target.md) | fixed |
| [`key migrate` succeeded before its claim committed](bugs/015-handover-is-not-final.md) | fixed |
| [The lost target of a halted migration could not be replaced](bugs/016-lost-handover-target.md) | fixed |
| [Migrating back reported success, and was then undone](bugs/017-reverse-migration.md) | fixed |
| [`signer recover` to a former cluster recovered nothing](bugs/018-recover-to-former-cluster.md) | fixed |
| [A node never attached again after its key was removed and added back](bugs/019-readded-key.md) | fixed |
| [A replica that only the nodes reached blocked every claim](bugs/020-isolated-replica-blocks-claim.md) | fixed |
| [One replica rolled back twice kept the chain halted](bugs/021-two-rollbacks.md) | fixed |
| [A handover waited for a replica that must refuse](bugs/022-handover-waits-for-unlisted.md) | fixed |
| [With 10 s blocks, resumption took over 30 s](bugs/023-slow-chain-resumption.md) | fixed |
| [A replica exceeded its 200 MiB](bugs/026-replica-memory.md) | fixed |
| [A delegation after a handover halted the chain](bugs/delegation-fences-handover-target.md) | fixed |
| [A handover from a lagging source needed a statement](bugs/handover-from-lagging-source.md) | fixed |
| [A handover's proofs skipped the validator sets in between](bugs/handover-misses-validator-sets.md) | fixed |
| [A member with a hung disk kept the third replica fenced in a halt](bugs/hung-member-blocks-halt-proof.md) | fixed |
| [An interrupted migration blocked another operator's handover](bugs/interrupted-migration-blocks-handover.md) | fixed |
| [A lost cluster that returned ignored its replacement's veto](bugs/lost-cluster-ignores-veto.md) | fixed |
| [A lost target could not be recovered to its source, or without it](bugs/lost-target-without-third-cluster.md) | fixed |
| [A halted migration stranded the key of a cluster that had just grown](bugs/migration-after-growth.md) | fixed |
| [A migration or recovery waits for the old key of a rotation](bugs/migration-after-rotation.md) | fixed |
| [A pin of stopped replicas read another marker than theirs](bugs/offline-pin-other-marker.md) | fixed |
| [A corrected pin halted another chain](bugs/pin-stops-other-chain.md) | fixed |
| [A source confirmed its retirement against a receipt of any age](bugs/receipt-without-height.md) | fixed |
| [After a relaunch, migrations and recoveries waited for the old chain](bugs/recovery-after-relaunch.md) | fixed |
| [`signer recover` waited for a key that was no validator](bugs/recovery-of-unstaked-key.md) | fixed |
| [Replaced and added replicas lacked an attester's pending claims](bugs/replaced-attester-forgets-claim.md) | fixed |
| [After a reset, replaced replicas signed the old heights again](bugs/reset-mark-lost-with-logs.md) | fixed |
| [A second migration cannot finish the first](bugs/second-migration-stalls.md) | fixed |
| [A second recovery did not ask about the first](bugs/second-recovery-in-one-halt.md) | fixed |
| [`confirm-moved` covered no key, although the status had just asked for it](bugs/statement-before-halt-report.md) | fixed |
| [A statement succeeded while a running replica lacked it](bugs/statement-misses-replica.md) | fixed |
| [A fenced key blocked its node at the first height](bugs/unknown-genesis-powers.md) | fixed |
| [The last trust root before a halt stayed out of the registry](bugs/unreported-trust-root.md) | fixed |
| [The upgrade relaunched a live key](bugs/upgrade-with-several-genesis-hashes.md) | fixed |
| [A genesis that was corrected after rounds of nil votes never launched](bugs/correction-after-nil-rounds.md) | fixed |
| [Four gaps in the first version of announcements](bugs/gaps-in-announcements.md) | fixed |
| [A replica that missed a key's removal kept its former kind](bugs/replica-keeps-former-kind-of-key.md) | fixed |
| [A recovery trusted a backup from before a reset was postponed](bugs/backup-misses-postponed-reset.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A stated former height was lost, ignored or trusted for too long](bugs/former-height.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A recovery applied one former height to two chains](bugs/former-height-across-chains.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A handover outlived the validators that had stored its claim](bugs/handover-outlives-validator-set.md) | fix superseded, as the entry says |
| [A pin with a true former height silenced the new keys of a reset](bugs/pin-silences-new-keys.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A recovery within one cluster ignored --former-height](bugs/recovery-ignores-former-height.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A recovery refused a true `--former-height 0`](bugs/recovery-refuses-height-zero.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A true former height silenced the new keys of a reset](bugs/recovery-silences-new-keys.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A reset after a recovery to a former cluster signed heights again](bugs/reset-after-recovery-to-former-cluster.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A reset was pinned without the keys' marks](bugs/reset-pinned-without-marks.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A restore trusts a backup from before a reset was postponed](bugs/restore-across-postponed-reset.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A recovery trusted the former height of a postponed reset](bugs/standby-misses-postponed-reset.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A wrong pin with `--stop-signing` could not be undone](bugs/wrong-pin-with-stop-signing.md) | code replaced by [one-genesis-per-chain-id](decisions/one-genesis-per-chain-id.md) |
| [A restored migration's target stayed suspended](bugs/restored-target-counts-as-source.md) | open |
| [A launch without a block can already have votes](limits/launch-after-lost-votes.md) | current |
| [A replica that misses the launch cannot form a majority in a halt](bugs/replica-absent-at-launch.md) | open |

## Signer: commands, status and audit

| Decision | Status |
|---|---|
| [An audit record beside the journal](decisions/audit-record.md) | current |
| [Showing all of an operator's keys from one node](decisions/key-overview.md) | current |
| [Answers for operators come from evidence, or from their statement](decisions/maintenance-and-monitoring.md) | current |
| [Site maintenance from the manual alone](decisions/maintenance-drill.md) | current |
| [Rehearsing the operator's manual on real processes](decisions/operator-rehearsal.md) | current |
| [`signer replace` through a replica that hears no peer](decisions/replacement-without-a-peer.md) | current |
| [Changing a running cluster](decisions/signer-administration.md) | current |
| [Commands that cannot strand a key](decisions/signer-administration-safety.md) | current |
| [A crash leaves a named gap in the audit record](decisions/audit-after-crash.md) | current |
| [What `check-stop` needs for a Yes](decisions/stop-check-from-timing.md) | current |
| [A history that explains a missed block](decisions/signer-history.md) | partly superseded by [signer-journal-copies](decisions/signer-journal-copies.md) |
| [The signer journal survives the loss of a replica](decisions/signer-journal-copies.md) | current |
| [Status claims only what it has fresh evidence for](decisions/status-from-fresh-evidence.md) | current |

| Bug | Status |
|---|---|
| [Restored replicas report `NOT SIGNING` until their first key is staked](bugs/restored-cluster-before-first-stake.md) | fixed |
| [The status said `ready` while a recovery waited for `confirm-moved`](bugs/status-forgets-recovery-order.md) | fixed |
| [Blocks that a node skipped with a snapshot were not counted as missed](bugs/missed-blocks-before-snapshot.md) | **partly open** |
| [A genesis with an initial height could not be corrected](bugs/correction-with-initial-height.md) | **partly open** |
| [A revoked administrator stopped all keys through a replica that had missed the revocation](bugs/revoked-administrator-at-returning-replica.md) | **partly open** |
| [Nodes connected to a revoked replica](bugs/nodes-accept-revoked-replica.md) | fixed |
| [A stolen witness could point nodes away from both key holders](bugs/witness-redirects-nodes.md) | fixed |
| [A revoked node still speaks for its validator](bugs/revoked-node-speaks-for-key.md) | **open** |
| [A stolen replica can forge journal entries](bugs/stolen-replica-forges-journal.md) | **open** |
| [The audit record keeps a URL that follows a socket path](bugs/audit-keeps-url-after-socket.md) | **open** |
| [A CometBFT chain with blocks of over 10 s looked halted between them](bugs/slow-stock-chain-looks-halted.md) | **partly open** |
| [`key remove` deleted the last copy of a key](bugs/048-last-copy-removed.md) | fixed |
| [A useless backup replaced a good one](bugs/049-backup-replaced.md) | fixed |
| [A revoked node kept voting](bugs/050-revoked-node-votes.md) | fixed |
| [Commands wrote to leftover homes](bugs/051-leftover-homes.md) | fixed |
| [`credential rotate admin` locked the administrator out](bugs/052-rotation-lock-out.md) | fixed |
| [In a site cut, a signing key counted as idle](bugs/053-site-cut-status.md) | fixed |
| [`signer replace` was allowed beside a hung disk](bugs/054-replace-beside-hung-disk.md) | fixed |
| [A command under sudo left replicas unable to start](bugs/055-root-owned-files.md) | fixed |
| [`--credentials` gave nodes their former key](bugs/056-credentials-for-former-key.md) | fixed |
| [`signer grow` with reordered flags blocked every later change](bugs/057-grow-flag-order.md) | fixed |
| [Two replacements lost one address](bugs/058-concurrent-replacements.md) | fixed |
| [A locked-out home overwrote a valid credential](bugs/059-locked-out-issue.md) | fixed |
| [The backup of a removed key could not bring it back](bugs/060-removed-key-backup.md) | fixed |
| [`signer replace` panicked in a home from before a growth](bugs/061-replace-panic.md) | fixed |
| [One hung disk delayed each command by minutes](bugs/062-hung-disk-delays-commands.md) | fixed |
| [Status took an isolated node for a halted chain](bugs/063-isolation-as-halt.md) | fixed |
| [A read-only observer omitted keys](bugs/064-read-only-observer.md) | fixed |
| [One cause hid the alerts of another](bugs/065-alerts-hide-each-other.md) | fixed |
| [A temporary file kept a removed key](bugs/066-temporary-key-file.md) | fixed |
| [An observer read RPC passwords](bugs/067-observer-reads-password.md) | fixed |
| [An old node certificate served another chain](bugs/068-certificate-without-chain.md) | fixed |
| [A backup replaced a dangling link, or a good replica key](bugs/backup-link-and-replica-key.md) | fixed |
| [A change between the two steps of `signer grow` ended the new replicas](bugs/change-during-growth.md) | fixed |
| [An admin command failed after a pause of its own host](bugs/command-fails-after-pause.md) | fixed |
| [`--credentials` silently omitted nodes that share a name](bugs/credentials-omit-node-with-same-name.md) | fixed |
| [A former passphrase decrypted later keys](bugs/former-passphrase.md) | fixed |
| [`--credentials` omitted a node whose name another chain uses](bugs/node-name-on-two-chains.md) | fixed |
| [A lagging node made the status ask for a pin](bugs/obsolete-proof-asks-for-pin.md) | fixed |
| [`signer recover --prepare` reported a key that the cluster had removed](bugs/recovery-to-removing-cluster.md) | fixed |
| [A replica with 70,000 certificates needed over a gigabyte](bugs/registry-memory.md) | fixed |
| [Observers read an RPC password in journal entries of 2c8fdea](bugs/released-journal-password.md) | fixed |
| [The backup of a removed key was refused after a rotation or an export](bugs/removed-key-backup-refused.md) | fixed |
| [Repeated commands were refused because their key or output existed](bugs/repeated-command-refused.md) | fixed |
| [A repeated recovery made the target's admin backup obsolete](bugs/repeated-recovery-raised-revision.md) | fixed |
| [A repeated `signer replace` revoked the running successor](bugs/repeated-replacement.md) | fixed |
| [Signer status disagreed with the nodes about a halt](bugs/signer-status-misreads-halt.md) | fixed |
| [Signer status counted a key as signing for five heights of its outage](bugs/signer-status-trails-outage.md) | fixed |
| [A spare key made the status critical after `signer replace`](bugs/spare-key-after-replacement.md) | fixed |
| [One standby at its halt height made a planned stop](bugs/standby-at-halt-height.md) | fixed |
| [The target of a live migration reported "not signing" for a block](bugs/status-after-live-migration.md) | fixed |
| [A late reply made the signer status critical](bugs/status-compares-late-reply.md) | fixed |
| [The signer status was ready in a halt after all nodes of a key had restarted](bugs/status-ready-after-nodes-restart.md) | fixed |
| [A new node credential belonged to root](bugs/sudo-node-credential.md) | fixed |
| [A node never read an ignored credential again](bugs/ignored-credential-is-not-read-again.md) | fixed |
| [A removed key kept an empty node from syncing](bugs/removed-key-hides-trust-root.md) | fixed |
| [An audit export omitted or cut entries](bugs/audit-export-omits-entries.md) | fixed |
| [A change took effect through a later command, and the audit record lacked its own](bugs/audit-lacks-deferred-command.md) | fixed |
| [`check-stop` said Yes beside a slow disk or a slow standby](bugs/check-stop-beside-slow-process.md) | fixed |
| [Commands acted on an admin home's old registry](bugs/commands-read-old-registry.md) | fixed |
| [An interrupted `credential admin` could not be repeated](bugs/interrupted-credential-admin.md) | fixed |
| [`SignerKeysMissedBlocks` fired for old misses when a replica returned](bugs/missed-block-alert-after-start.md) | fixed |
| [Observers and audit files got the secrets of RPC URLs](bugs/observer-reads-rpc-token.md) | fixed |
| [A restore from a copy of a stopped home left no gap](bugs/restored-home-leaves-no-audit-gap.md) | fixed |
| [A stalled journal collected goroutines, and blocked the retry of a registry write](bugs/stalled-journal-piles-up-flushes.md) | fixed |
| [The status and the metrics matched nodes by name, and ignored voting power](bugs/status-matches-nodes-by-name.md) | fixed |
| [`signer status --wait` did not wait for a key in its election](bugs/status-wait-skips-election.md) | fixed |
| [A command in the home of a replica of 2c8fdea broke that replica](bugs/command-upgrades-running-home.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A refused key change blocked later commands in a rolling upgrade](bugs/key-change-blocks-upgrade.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A replica of 2c8fdea counted as locked, and as hearing no peer](bugs/released-replica-ignores-lock.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A witness of 2c8fdea rejected every change after a new credential](bugs/released-witness-rejects-changes.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [`credential revoke NAME` succeeded while a key holder of 2c8fdea served that name](bugs/revoked-name-in-upgrade.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A replica of 2c8fdea learned no revocation from upgraded peers](bugs/upgrade-loses-revocation.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A replica from before a rotation looked unreachable](bugs/outdated-replica-looks-unreachable.md) | fixed |
| [The journal listed signed blocks as missed](bugs/signed-blocks-listed-as-missed.md) | fixed |
| [A repeated pin of the genesis lowered the trust root](bugs/repeated-pin-lowers-root.md) | fixed |
| [The audit record kept the token of a `wss://` URL](bugs/audit-keeps-websocket-token.md) | fixed |
| [An observer lost a cluster whose replicas had all moved](bugs/observer-loses-replaced-replicas.md) | fixed |
| [Alerts have the wrong severity after a rotation and at a stop height](bugs/alerts-for-keys-without-duty.md) | open |

## Signer: CometBFT keys

| Decision | Status |
|---|---|
| [A nonce claim shortens the election of a CometBFT key](decisions/nonce-claim.md) | current |
| [What a reference RPC may grant](decisions/reference-rpc-lease.md) | superseded: [the grant is deleted](bugs/reference-rpc-resumes-clone.md) |
| [The last vote of a stock key](decisions/stock-last-vote.md) | current |
| [Two processes renew a stock key's lease in a new epoch](decisions/lease-renewal.md) | current |
| [Which double signatures of CometBFT keys a refusal removes](decisions/statements-for-stock-keys.md) | current |
| [The lease of a stock key](decisions/stock-lease.md) | partly superseded by [nonce-claim](decisions/nonce-claim.md) |
| [Serving unmodified CometBFT nodes](decisions/stock-nodes.md) | partly superseded by [stock-lease](decisions/stock-lease.md) |
| [A CometBFT key resumes only with complete logs, and leaves only after a new precommit](decisions/stock-resume-needs-complete-logs.md) | current |

| Limit | Status |
|---|---|
| [A halt after a stock key's lease has expired needs an operator](limits/stock-expired-lease.md) | current |
| [A CometBFT key can sign a slot that nobody shows](limits/stock-lost-vote.md) | current |
| [A stock key has no reliable lock while a replica runs 2c8fdea](limits/stock-lock-in-rolling-upgrade.md) | superseded by [one-previous-release](decisions/one-previous-release.md) |

| Bug | Status |
|---|---|
| [An election never ended if most precommits were late](bugs/election-with-late-precommits.md) | **partly open** |
| [A partial lock halts a CometBFT chain that has not committed its block](bugs/partial-lock-halts-chain.md) | **open** |
| [With vote extensions, a failed node's precommit could not be delivered](bugs/precommit-of-failed-node.md) | **partly open** |
| [After a restart of all replicas, a locked CometBFT node gets a substitute that it cannot receive](bugs/restart-forgets-locked-node.md) | **partly open** |
| [A silent replica and one restart end a stock key's lease](bugs/silent-replica-ends-stock-lease.md) | fixed |
| [A split stock slot stays undecided while the third replica is down](bugs/split-stock-slot-without-third-replica.md) | fixed |
| [Original logs counted as restored after a start without them](bugs/original-logs-return.md) | fixed |
| [10,000 new CometBFT keys never agreed on tags](bugs/many-stock-keys-stay-fenced.md) | fixed |
| [An export for tmkms closed a precommit that was never signed](bugs/tmkms-export-closes-vote.md) | fixed |
| [Three key holders signed both votes of a split slot](bugs/three-holders-reverse-split.md) | **partly open** |
| [The upgrade retired a returned stock key that had not signed since](bugs/upgrade-retires-idle-key.md) | **partly open** |
| [Ending a retirement made intact logs incomplete](bugs/interrupted-migration-loses-complete-logs.md) | **partly open** |
| [Repeating an import of 0.4.0 completed lost logs](bugs/repeated-import-of-earlier-release.md) | fixed |
| [An import without a history signed a reused chain ID](bugs/import-without-history.md) | fixed |
| [Claim floors were never applied](bugs/027-claim-floors.md) | fixed |
| [A second export retired nothing](bugs/028-second-export.md) | fixed |
| [A resume went ahead without some nodes' votes](bugs/029-resume-unread-votes.md) | fixed |
| [A restored cluster exported an empty history](bugs/030-export-of-restored-record.md) | fixed |
| [An export succeeded beside a migration](bugs/031-export-during-migration.md) | fixed |
| [Replacing two replicas undid an export](bugs/032-replace-undoes-export.md) | fixed |
| [A resume opened an imported burn](bugs/033-resume-ignores-burn.md) | fixed |
| [Two copies signed one precommit with two timestamps](bugs/034-two-copies-claim.md) | fixed |
| [A standby prevoted against its primary's precommit](bugs/035-standby-prevotes-against-lock.md) | fixed |
| [A split slot blocked both nodes](bugs/036-split-slot-blocks-nodes.md) | fixed |
| [A migration left a target replica retired](bugs/037-absent-target-replica.md) | fixed |
| [A failing migration retired the key where it signed](bugs/038-migrate-retires-signing-target.md) | fixed |
| [The old cluster took the node's connection after a recovery](bugs/039-old-cluster-takes-connection.md) | fixed |
| [An export or a migration dropped votes that a halted chain needed](bugs/040-dropped-votes.md) | fixed |
| [An expired lease halted the chain](bugs/041-expired-lease.md) | fixed |
| [A cluster stopped its key for its own precommits](bugs/042-own-precommit-stops-key.md) | fixed |
| [Status said "signing" for a key in no commit](bugs/043-status-of-idle-key.md) | fixed |
| [Status and `signer replace` ignored which replica had the node](bugs/044-attachments-in-status.md) | fixed |
| [A migration dropped the trusted validators](bugs/045-migration-drops-trust-root.md) | fixed |
| [Foreign and ambiguous state files were accepted](bugs/046-foreign-state-file.md) | fixed |
| [A takeover took 3 s after one nil request](bugs/047-slow-takeover.md) | fixed |
| [A repeated export with `--abandon-lock` ignored a block that an RPC showed](bugs/abandoned-lock-ignores-rpc.md) | fixed |
| [A replica signed the winner of a split slot, and a resume then signed the loser](bugs/adopted-vote-is-not-logged.md) | fixed |
| [A stock key never claimed beside one fast proposer of five](bugs/claim-heights-match-rotation.md) | fixed |
| [With three key holders, a vote of an earlier epoch opened a closed tie](bugs/earlier-epoch-opens-closed-tie.md) | fixed |
| [An election vote beside a copy on 2c8fdea was a slashable double vote](bugs/election-beside-earlier-release.md) | fixed |
| [An election vote's timestamp could precede its block's](bugs/election-vote-before-block-time.md) | fixed |
| [An export stranded a prevote that the lock had substituted](bugs/export-strands-locked-prevote.md) | fixed |
| [`signer grow` halted a CometBFT chain that needed the key](bugs/growth-halts-stock-chain.md) | fixed |
| [A stock key's recorded precommit was signed after a later prevote for another block](bugs/late-stock-precommit.md) | fixed |
| [The lock of a precommit that was never signed halted a stock chain](bugs/lost-precommit-blocks-prevote.md) | fixed |
| [The loser of a split slot never gave its stock node the winning vote](bugs/lost-split-blocks-failover.md) | fixed |
| [Migrating back after a recovery stopped the key](bugs/migration-back-after-recovery.md) | fixed |
| [A migration dropped an attachment](bugs/migration-skips-attachment.md) | fixed |
| [A migration back after a recovery left a stock key without a signer](bugs/migration-to-stopped-cluster.md) | fixed |
| [An old timestamp that matched the tag gave a lease](bugs/old-timestamp-matches-tag.md) | fixed |
| [A signer could not follow a CometBFT node that had just pruned](bugs/pruned-stock-node.md) | fixed |
| [The answer to a query justified a stock prevote against the lock](bugs/query-answer-justifies-prevote.md) | fixed |
| [A recovery back to a stock key's first cluster timed out](bugs/recovery-back-stays-stopped.md) | fixed |
| [The record of a recovery retired a stock key after its return](bugs/recovery-record-retires-returned-key.md) | fixed |
| [A recovery refused a cluster that had once exported the key to a file](bugs/recovery-to-file-exporter.md) | fixed |
| [A recovery took an earlier move of a stock key for its own](bugs/recovery-trusted-earlier-move.md) | fixed |
| [A final state file did not complete lost logs](bugs/final-state-file-after-lost-logs.md) | fixed |
| [`signer resume --height 0` accepted visibly lost logs](bugs/launch-on-lost-logs.md) | fixed |
| [`signer recover` waited for an unused CometBFT key](bugs/recovery-waits-for-unused-stock-key.md) | fixed |
| [A reference RPC gave a clone a lease beside its original](bugs/reference-rpc-resumes-clone.md) | fixed |
| [A repeated export signed a prevote against the lock](bugs/repeated-export-abandons-lock.md) | fixed |
| [A reset chain repeated the block of the trust root](bugs/reset-repeats-first-block.md) | fixed |
| [One restored key holder signed above the stop height](bugs/restored-replica-passes-stop-height.md) | fixed |
| [A former CometBFT key was stuck as a Haltsafe key of the same cluster](bugs/stock-key-returns-as-native-key.md) | fixed |
| [A repeated move replaced the target's stop height](bugs/stop-height-of-moved-key.md) | fixed |
| [After a restart, an unused CometBFT key could not leave](bugs/unused-stock-key-cannot-leave.md) | fixed |
| [A recovery from an older admin backup did not retire a stock key on the old replicas](bugs/recovery-from-older-backup.md) | fixed |
| [Four recoveries skipped `--never-reset`](bugs/recovery-ends-pending-floor.md) | fixed |
| [`key reuse` let a CometBFT key sign its former chain ID again](bugs/reuse-for-former-stock-chain.md) | fixed |
| [The backups after a rolling upgrade named no block](bugs/upgrade-backup-names-no-block.md) | fixed |
| [A recovery that is repeated in an RPC outage ends a stock key's lease (open)](bugs/repeated-recovery-ends-lease.md) | fixed by [stock-resume-needs-complete-logs](decisions/stock-resume-needs-complete-logs.md) |
| [A replica that had missed a stock key's precommit prevoted against it](bugs/replica-misses-stock-lock.md) | fixed |
| [A resume without logs ignored the lock of a precommit that an RPC showed](bugs/resume-ignores-shown-lock.md) | fixed |
| [A resume lost a stock key's lock, and a restart completed a refused prevote](bugs/resume-loses-stock-lock.md) | fixed |
| [Two timestamps of one precommit left a stock key's lock without a block](bugs/split-precommit-loses-locked-block.md) | fixed |
| [The upgrade stopped a stock key whose claim floor was still pending](bugs/stale-pending-floor.md) | fixed |
| [Attaching a standby with an RPC stopped a generated key](bugs/standby-rpc-ends-first-lease.md) | fixed |
| [An export, a later precommit or a second resume dropped a stock key's lock](bugs/stock-lock-is-dropped.md) | fixed |
| [A CometBFT node below the signer's trust root never caught up](bugs/stock-node-below-trust-root.md) | fixed |
| [A stock key's former cluster exported an obsolete record after a recovery back](bugs/unrecorded-return-of-stock-key.md) | fixed |
| [A CometBFT node that had lost its data stayed exempt from the key's lock](bugs/wiped-stock-node-ignores-lock.md) | fixed |
| [A replica on 2c8fdea stopped the key for its peer's election vote](bugs/election-in-mixed-cluster.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A stock migration from replicas of 2c8fdea stopped the key](bugs/export-from-released-replica.md) | code replaced by [one-previous-release](decisions/one-previous-release.md) |
| [A migration dropped the lease beside a cut-off replica](bugs/migration-drops-stock-lease.md) | fixed |

## Consensus and halts

| Decision | Status |
|---|---|
| [Old precommits, and old disks](decisions/commit-during-halt.md) | partly superseded by [signed-statements](decisions/signed-statements.md) |
| [Consensus: keeping every key in every commit](decisions/consensus.md) | partly superseded by [mesh-switch](decisions/mesh-switch.md) |
| [Decision latency: when to verify transactions](decisions/decision-latency.md) | partly superseded by [mesh-switch](decisions/mesh-switch.md) |
| [Late proposals behind starved machines](decisions/late-proposals.md) | current |
| [Seven local faults that cost pace](decisions/local-pace-faults.md) | partly superseded by [mesh-switch](decisions/mesh-switch.md) |
| [One node for many keys](decisions/many-keys.md) | current |
| [The node driver: gate, freshness and halt from signed statements](decisions/node-driver.md) | partly superseded by [statement-waves](decisions/statement-waves.md) |
| [The node's event loop, and when a restarted node may answer](decisions/node-event-loop.md) | current |
| [Recovery storms](decisions/recovery-storms.md) | partly superseded by [mesh-switch](decisions/mesh-switch.md) |
| [Resuming after a halt](decisions/resume-after-halt.md) | partly superseded by [mesh-switch](decisions/mesh-switch.md) |
| [Resumption on the mesh](decisions/resumption-on-mesh.md) | current |
| [Statements that cannot be replayed](decisions/signed-statements.md) | partly superseded by [statement-waves](decisions/statement-waves.md) |
| [Statements and routed messages without relays](decisions/statement-waves.md) | current |
| [Vote extensions](decisions/vote-extensions.md) | current |
| [Votes on the mesh, and the wait for late precommits](decisions/vote-flood.md) | current |
| [Votes: aggregated, not sent to everyone](decisions/vote-aggregation.md) | superseded by [vote-flood](decisions/vote-flood.md) |

| Limit | Status |
|---|---|
| [A block in flight commits during an outage](limits/block-in-flight.md) | current |
| [Two statements of 2c8fdea about halts cannot be kept](limits/halt-states.md) | current |
| [A very slow height is reported as a halt](limits/slow-height.md) | current |

| Bug | Status |
|---|---|
| [B106: a lagging node applies blocks 4.3 s into an outage](bugs/106-gate-credit.md) | **partly open** |
| [B112: a slow application halts the chain](bugs/112-slow-application.md) | **partly open** |
| [Two blocks committed in an outage of an overloaded network (open)](bugs/commits-in-overloaded-outage.md) | **open** |
| [Rejected proposals filled every disk](bugs/rejected-rounds-fill-the-disk.md) | fixed |
| [A rejection outlasted the application's reason for it](bugs/repeated-block-stays-rejected.md) | fixed |
| [A small block limit stopped every node](bugs/small-block-limit.md) | fixed |
| [B91: a quorum that completes three rounds late is lost](bugs/091-late-quorum.md) | fixed |
| [B92: the cut-off side of a site reports a halt and serves old state](bugs/092-false-halt.md) | fixed |
| [B98: a restored node answers below a height that it has answered](bugs/098-outdated-bound.md) | fixed |
| [B99: a node that restarts in a halt gives stale answers if one validator lies](bugs/099-restart-in-halt.md) | fixed |
| [B100: nodes that cannot vote say that they can](bugs/100-false-can-vote.md) | fixed |
| [B102: needed validators on slow links take over 30 s](bugs/102-slow-links.md) | fixed |
| [B103: a double vote is never slashed after a decoy, or if sent early](bugs/103-unreported-double-votes.md) | fixed |
| [B105: a node that catches up in a halt reports a live chain](bugs/105-false-live.md) | fixed |
| [B107: nodes report a halt on a slow chain](bugs/107-slow-chain.md) | fixed |
| [False status and refused queries at a halt height (B132)](bugs/132-halt-height-status.md) | fixed |
| [A bare quorum on slow links could need over 30 s](bugs/bare-quorum-slow-links.md) | fixed |
| [One rejection in ProcessProposal and one crash halted four validators](bugs/cached-rejection.md) | fixed |
| [One fast clock makes light clients refuse every block](bugs/clock-lead.md) | fixed |
| [Dead validators were listed as not voting instead of missing](bugs/dead-validator-looks-reachable.md) | fixed |
| [A reconnected node serves an old block as the latest](bugs/fetched-block-looks-live.md) | fixed |
| [A halt height was reported as isolation](bugs/halt-height-reports-isolation.md) | fixed |
| [One side of a partition serves the state before a confirmed block](bugs/halt-hides-last-block.md) | fixed |
| [After a catch-up, a node showed an old height as the latest](bugs/old-height-after-catch-up.md) | fixed |
| [A resumed node reports a live chain at the end of a halt](bugs/resumed-node-reports-live.md) | fixed |
| [A second cluster keeps the commit gate open](bugs/second-cluster-opens-gate.md) | fixed |
| [A block commits 5 s after the signers lose power](bugs/silent-signer-opens-gate.md) | fixed |
| [At a halt height, node status lists running validators as missing](bugs/stopped-nodes-look-missing.md) | fixed |
| [An upgrade replaced the vote extensions of its block, and halted the chain](bugs/extensions-of-an-upgrade-block.md) | fixed |
| [A follower that took over the keys lacked the last vote extensions](bugs/follower-lacks-extensions.md) | fixed |
| [An unsigned vote extension was lost with its disk](bugs/extension-lost-with-data.md) | **open** |
| [Large vote extensions cost a node with many keys half of its blocks](bugs/extensions-of-many-keys.md) | fixed |
| [A standby's bad vote extension displaced its primary's](bugs/standby-extension-displaces-primary.md) | fixed |
| [Resumption took 40 s after applications had hung for ten minutes](bugs/late-resumption-after-hung-applications.md) | fixed |
| [B101: paused peers look like an overload](bugs/101-paused-peers.md) | code replaced by [statement-waves](decisions/statement-waves.md) |
| [B108: polls keep slow blocks slow](bugs/108-poll-feedback.md) | code replaced by [statement-waves](decisions/statement-waves.md) |
| [restarts-with-old-quorum expects a halt report 3 s into an outage](bugs/halt-report-after-slow-round.md) | change reverted |
| [Stalls without a known cause](bugs/unexplained-stalls.md) | cause unknown; seen before [mesh-switch](decisions/mesh-switch.md) |

## Networking

| Decision | Status |
|---|---|
| [CPU time per node and block on the mesh](decisions/cpu-per-block.md) | current |
| [Failovers under load](decisions/failovers-under-load.md) | current |
| [Trees for the lanes](decisions/lane-trees.md) | current |
| [Lanes: ownership, capacity and acceptance](decisions/lanes.md) | current |
| [Lossy links, hot senders and withheld proposals](decisions/lossy-links-and-hot-senders.md) | current |
| [Mesh and lanes](decisions/mesh-and-lanes.md) | current |
| [The mesh as real processes](decisions/mesh-real-processes.md) | current |
| [Deleting the relays](decisions/mesh-switch.md) | current |
| [Thin links on the mesh](decisions/mesh-thin-links.md) | current |
| [The mesh's topology: at most 40 peers](decisions/mesh-topology.md) | current |
| [Overload and lossy links on the lanes](decisions/overload-on-lanes.md) | partly superseded by [lossy-links-and-hot-senders](decisions/lossy-links-and-hot-senders.md) |
| [Peers that find each other again](decisions/peer-recovery.md) | partly superseded by [mesh-topology](decisions/mesh-topology.md) |
| [Recipes](decisions/recipes.md) | current |
| [The return of many nodes](decisions/returns.md) | current |
| [The pace under saturation, and after halts](decisions/pace-under-saturation.md) | current |
| [A thousand validators on the mesh](decisions/thousand-on-mesh.md) | current |
| [The cost of a wake-up](decisions/wake-ups.md) | current |
| [Blocks: erasure-coded shards, not compact blocks](decisions/block-dissemination.md) | superseded by [recipes](decisions/recipes.md) |
| [How much a proposer puts in a block](decisions/block-size.md) | superseded by [lanes](decisions/lanes.md) |
| [Blocks on links of 100 Mbit/s](decisions/chunk-dissemination.md) | superseded by [recipes](decisions/recipes.md) |
| [Sending a block's transactions before its header](decisions/early-body.md) | superseded by [recipes](decisions/recipes.md) |
| [A thousand validators on 32 cores](decisions/thousand-validators.md) | superseded by [thousand-on-mesh](decisions/thousand-on-mesh.md) |
| [Topology: a few nodes are relays](decisions/topology.md) | superseded by [mesh-topology](decisions/mesh-topology.md) |

| Bug | Status |
|---|---|
| [Quick restarts were reported as "node key is in use twice"](bugs/false-node-key-conflict.md) | fixed |
| [B95: one connection blocks all handshakes](bugs/095-handshake-semaphore.md) | fixed |
| [B97: messages are decoded before their counts are checked](bugs/097-element-counts.md) | fixed |
| [B104: peer-list requests and padded records block transactions and discovery](bugs/104-address-requests.md) | fixed |
| [The two builds of 0.4.0 banned each other](bugs/builds-share-protocol-version.md) | fixed |
| [A stranger filled a node's memory before genesis_time](bugs/packets-before-genesis-time.md) | fixed |
| [One message of routes hung a node](bugs/routes-with-one-prefix.md) | fixed |
| [A peer without stake could still set the work of several handlers](bugs/strangers-set-the-work-of-handlers.md) | fixed |
| [A peer that lied about its distance kept claims and evidence from the proposers](bugs/lying-distance-drops-claims.md) | **partly open** |
| [A congested validator banned its honest sentry](bugs/slow-peer-is-banned.md) | fixed |
| [Over 30 validator nodes behind one sentry evicted each other](bugs/sentry-admits-thirty-nodes.md) | fixed |
| [A sentry served blocks at 6.9 MB/s on any link](bugs/serving-rate-never-rises.md) | fixed |
| [Each height began with the timeouts of a fast chain](bugs/timeouts-relearned-at-each-height.md) | fixed |
| [After a reordered block, every node fetched the next ones](bugs/skipped-transactions-fetched-again.md) | fixed |
| [With a stale address book, a node dialed its seed only after minutes](bugs/stale-address-book.md) | fixed |
| [B93: one false parity chunk halts the chain](bugs/093-false-parity.md) | code replaced by [recipes](decisions/recipes.md) |
| [B94: long statement paths get honest sentries banned](bugs/094-statement-paths.md) | code replaced by [statement-waves](decisions/statement-waves.md) |
| [B96: a peer forwards polls first and drops the answers](bugs/096-intercepted-floods.md) | code replaced by [statement-waves](decisions/statement-waves.md) |
| [Invented chunks made honest relays look withholding](bugs/invented-chunks.md) | code replaced by [recipes](decisions/recipes.md) |

## Transactions and the pool

| Decision | Status |
|---|---|
| [Backups: an acceptance needs a second disk](decisions/backups.md) | current |
| [Accept only what will commit, and report only what is final](decisions/mempool-admission.md) | partly superseded by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [One rate limit, and little admitted in a halt](decisions/one-rate-limit.md) | current |
| [The pool on lanes](decisions/pool-on-lanes.md) | current |
| [Resends by any holder](decisions/resends.md) | current |
| [Forty seeds of the record of clients](decisions/record-runs.md) | current |
| [One stream and one log for each accepting node](decisions/streams.md) | partly superseded by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [Verifying 3,000 transaction signatures on every node](decisions/transaction-signatures.md) | current |
| [From submission to commit](decisions/transaction-latency.md) | superseded by [pool-on-lanes](decisions/pool-on-lanes.md) |

| Bug | Status |
|---|---|
| [One peer's hashes decided what could execute again](bugs/false-hashes-after-snapshot.md) | **partly open** |
| [A node that has lost its disk passes its own pending transactions](bugs/order-after-lost-disk.md) | **open** |
| [Accepted transfers expired without a chance to commit](bugs/073-expiry-in-catch-up.md) | fixed |
| [An external application executed the same bytes twice](bugs/076-external-replay.md) | fixed |
| [In a halt, a full pool refused higher fees and kept its gap quota](bugs/089-full-pool-in-halt.md) | fixed |
| [`check_tx` made a node drop a pending transaction](bugs/check-tx-drops-pending.md) | fixed |
| [A slow or restoring external application broke the mempool's promises](bugs/external-application-waits.md) | fixed |
| [One client's transactions committed out of order](bugs/external-order.md) | fixed |
| [A node that lost its application saved no transactions](bugs/failed-node-loses-pool.md) | fixed |
| [A peer's request for the hashes of height 0 could crash a node](bugs/hash-request-below-first-height.md) | fixed |
| [A new node refused transactions for 3,600 blocks](bugs/new-node-refuses-transactions.md) | fixed |
| [An external application executed pruned bytes again](bugs/replay-after-pruning.md) | fixed |
| [A node without a block's record executed its bytes again, or dropped accepted transactions](bugs/replay-after-snapshot.md) | fixed |
| [With a high replay_check_height, a snapshot dropped accepted transactions](bugs/replay-check-height-drops-accepted.md) | fixed |
| [The refusal named too high a replay_check_height](bugs/replay-check-height-too-high.md) | fixed |
| [Accepted transactions were lost with their origin](bugs/acknowledged-and-discarded.md) | fixed |
| [Origins resent a backlog just before it committed](bugs/backlog-looks-overdue.md) | fixed |
| [Submissions waited up to 30 s for an answer](bugs/submissions-without-deadline.md) | fixed |
| [Each submission of a JSON-RPC array had its own deadline](bugs/array-restarts-deadline.md) | fixed |
| [Waiting requests held the memory, and postponed the deadlines of others](bugs/waits-outside-rpc-limits.md) | fixed |
| [A confirmed backup protected nothing](bugs/backup-without-effect.md) | fixed |
| [A holder kept the only copy for up to 26 blocks, or until it expired](bugs/holder-keeps-only-copy.md) | fixed |
| [A faulty owner or peer could fill the pools, or throttle a healthy chain](bugs/faulty-owner-throttles-chain.md) | **partly open** |
| [Submissions waited 2 s for the node's checks, and were refused](bugs/one-round-trip-for-each-check.md) | fixed, unless the application is too slow |
| [A restart of the origin erased its reports of drops](bugs/restart-erases-drops.md) | fixed |
| [A resend during a check made a block skip one sequence](bugs/resend-during-check.md) | fixed |
| [A slow handshake looks like another site](bugs/slow-handshake-looks-remote.md) | **open** |
| [One damaged bit lost a whole file of pending transactions](bugs/damaged-length-hides-log.md) | fixed |
| [An earlier release ran on a migrated home, without its pending transactions](bugs/downgrade-overlooks-pending.md) | fixed |
| [A healthy chain refused transactions](bugs/healthy-chain-refuses.md) | fixed |
| [A restarted node took an honest lane's backlog for an excessive rate](bugs/backlog-exceeds-lane-limit.md) | fixed |
| [Sequences that alternated between origins committed three in 16 blocks](bugs/alternating-sequences-stall.md) | fixed |
| [A node refused submissions for lack of a lane just after a snapshot](bugs/no-lane-after-snapshot.md) | fixed |
| [One origin's omitted transactions stopped every other origin](bugs/omitted-backlog-stops-others.md) | fixed |
| [Pending transactions never committed after an upgrade](bugs/pending-transactions-at-upgrade.md) | fixed |
| [A proposal took a transaction without its predecessor](bugs/proposal-skips-predecessor.md) | fixed |
| [A transaction sent to two nodes reorders another client's transactions](bugs/shared-transaction-reorders.md) | fixed by [streams](decisions/streams.md) |
| [A transaction with two origins let later ones pass their predecessors](bugs/shared-transaction-breaks-streams.md) | fixed |
| [A restart of the origin reordered its backlog](bugs/takeover-reorders.md) | fixed by [streams](decisions/streams.md) |
| [A holder confirmed backups that it could not keep](bugs/071-confirmed-backups.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A second origin, and a chain's only node, lost transactions](bugs/072-second-origin-and-only-node.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A takeover discarded backups without a record](bugs/074-refused-backups.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A proposer ordered transactions without their predecessors](bugs/075-proposed-before-recheck.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A follower's transactions waited behind cheaper ones, or beside empty blocks](bugs/086-resend-budget.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [Backups of evicted transactions filled their holder](bugs/evicted-backups.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A third of a block that PrepareProposal omitted emptied every block](bugs/omitted-burst-empties-blocks.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [Transactions that proposers omitted closed their node](bugs/omitted-transactions-close-node.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [In a halt, crashes seconds apart lost accepted transfers](bugs/pending-lost-in-halt.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [The last copy of a transaction existed only in memory](bugs/postponed-takeover.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A refused burst stalled a node's later transactions](bugs/refused-burst-stalls-node.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [The backup of a dropped transaction displaced an accepted one](bugs/stale-backup.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [A refused transaction split a backlog that was taken over](bugs/takeover-gap-reorders.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [More transfers stayed uncommitted than were refused](bugs/unaccounted-transfers.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |
| [Dropped transactions kept their backups, and one damaged record hid the later ones](bugs/unreleased-backups.md) | code replaced by [pool-on-lanes](decisions/pool-on-lanes.md) |

## RPC and clients

| Decision | Status |
|---|---|
| [Search by event](decisions/event-search.md) | current |
| [Serving CometBFT's RPC without slowing blocks](decisions/rpc.md) | current |
| [RPC load beside consensus](decisions/rpc-beside-consensus.md) | current |

| Bug | Status |
|---|---|
| [RPC requests exceeded their memory and starved other work](bugs/rpc-memory-and-time.md) | **partly open** |
| [Replies to `abci_query` still exceeded their memory](bugs/query-replies-copied.md) | fixed |
| [Altered bytes got the status `refused`](bugs/altered-bytes-refused.md) | fixed |
| [The result of the RPC method `genesis` was read as another chain](bugs/served-genesis-has-other-hash.md) | fixed |
| [A search by hash gave a match below its `first_height`](bugs/match-pruned-during-search.md) | fixed |
| [A committed transfer was `failed` during a backfill](bugs/069-failed-during-backfill.md) | fixed |
| [`failed` was given without proof](bugs/070-failed-without-proof.md) | fixed |
| [Overlapping `tx keygen` commands lost a key](bugs/077-keygen-overwrite.md) | fixed |
| [Two equal transfers both succeeded and paid once](bugs/078-equal-transfers.md) | fixed |
| [One `broadcast_evidence` request crashed a node](bugs/079-broadcast-evidence.md) | fixed |
| [A node's answers went back in height](bugs/080-one-height.md) | fixed |
| [Requests within the limits took gigabytes](bugs/081-rpc-memory.md) | fixed |
| [A lagging node refused a committed transfer](bugs/082-stale-refusal.md) | fixed |
| [`consensus_params` ignored its height](bugs/083-consensus-params.md) | fixed |
| [A replaced withdrawal never became final](bugs/084-replaced-never-final.md) | fixed |
| [A `client.Key` in an unexported field printed its seed](bugs/085-key-format.md) | fixed |
| [Subscriptions starved every query](bugs/087-subscriptions-starve-queries.md) | fixed |
| [A cut-off node answered -32603](bugs/088-isolated-error-code.md) | fixed |
| [`block` kept an error after a repair](bugs/090-cached-error.md) | fixed |
| [A waiting commit got -32603 from a cut-off node](bugs/isolated-commit-code.md) | fixed |
| [A transaction in a pruned block was reported as pending](bugs/pruned-transaction-looks-pending.md) | fixed |
| [Waiting for the recheck held an RPC worker](bugs/recheck-holds-workers.md) | fixed |
| [A paid transfer that was signed again was reported as failed](bugs/repeated-nonce.md) | fixed |
| [A connection was closed as idle while it received its reply](bugs/reply-evicted-as-idle.md) | fixed |
| [CometBFT's client got no events long after a restart](bugs/resubscription-backlog.md) | fixed |
| [An `unsubscribe` overtook a delayed `subscribe`](bugs/unsubscribe-overtakes-subscribe.md) | fixed |
| [A transaction lookup omitted its transfer events](bugs/tx-omits-events.md) | fixed |
| [Two replies had no bound, and two had a shape that clients reject](bugs/unbounded-replies.md) | fixed |
| [`blockchain` omitted the former chain's headers from a range across a takeover](bugs/blockchain-across-takeover.md) | fixed |
| [Concurrent submissions made a validator miss blocks](bugs/commit-behind-submissions.md) | fixed |
| [Searches presented partial results as complete](bugs/search-omits-results.md) | fixed |
| [Ascending pages skipped a result after a crash of a pruning node](bugs/pages-shift-after-lost-index.md) | fixed |
| [A client at its limit of subscriptions lost its events after a restart](bugs/resubscription-at-limit.md) | fixed |
| [One restart of a proxy commits a held second execution](bugs/proxy-restart-in-held-block.md) | open |

## Storage, catch-up and ABCI

| Decision | Status |
|---|---|
| [Following CometBFT's calls](decisions/abci-conformance.md) | current |
| [What a node does with a block that it left unfinished](decisions/unfinished-block.md) | current |
| [`app_state` is checked at the first start](decisions/app-state-checked-at-start.md) | current |
| [Application state: flat tables, one hash, checkpoints](decisions/application-state.md) | partly superseded by [large-state](decisions/large-state.md) |
| [Lookup by hash in an archive](decisions/archive-lookup.md) | current |
| [Block store: an append-only log, not a database](decisions/block-store.md) | current |
| [Catch-up in parts](decisions/catch-up-in-parts.md) | current |
| [A distant node that had left the lanes never caught up](bugs/distant-node-stays-behind.md) | fixed |
| [A catch-up never ended if a round trip took a block interval](bugs/catch-up-stays-a-round-trip-behind.md) | fixed |
| [Catch-up](decisions/catch-up.md) | partly superseded by [sync-availability](decisions/sync-availability.md) |
| [Large states: pages, shards and a manifest](decisions/large-state.md) | current |
| [Starting a node](decisions/node-start.md) | current |
| [Validity from the state alone](decisions/state-authentication.md) | current |
| [Storage damage: record what was pruned, repair beside the original](decisions/storage-damage.md) | current |
| [Syncing whenever a peer holds the data](decisions/sync-availability.md) | current |

| Bug | Status |
|---|---|
| [A node that was isolated at its start could not restore a snapshot](bugs/119-snapshot-after-init-chain.md) | **partly open** |
| [A node served the unverified events of a single peer](bugs/single-holder-events.md) | **partly open** |
| [Two peers without stake could forge events](bugs/events-counted-by-peer.md) | **partly open** |
| [A block executed again on an application that had not restarted](bugs/block-executed-twice.md) | **partly open** |
| [Events that differed between nodes kept a chain halted](bugs/disputed-events-block-repair.md) | **partly open** |
| [`Misbehavior` has a late time and a low power for old offenses](bugs/inexact-misbehavior.md) | **open** |
| [A block executed twice after its record was erased or lost](bugs/block-executed-twice-without-record.md) | **partly open** |
| [After a deleted `data/`, a block without a successor at hand executed unchecked](bugs/late-successor-after-lost-store.md) | **partly open** |
| [A block executes twice after `data/` returns from a backup of the previous height](bugs/restored-data-in-block.md) | **open** |
| [A deleted `data/` and a lagging validator halt the chain (open)](bugs/lost-data-beside-lagging-node.md) | **open** |
| [A catch-up over distant links was barely faster than the chain](bugs/slow-catch-up-on-distant-links.md) | **open** |
| [A proxy's restart passed for the application's](bugs/proxy-restart-in-block.md) | **partly open** |
| [A second execution committed after an error of FinalizeBlock](bugs/second-execution-after-error.md) | fixed |
| [A repeated block passed if the application's hash lags](bugs/repetition-with-lagging-hash.md) | fixed |
| [The test of a repeated block ended a strict application at every start](bugs/probe-ends-strict-application.md) | fixed |
| [An archive with an empty store dropped its history](bugs/109-archive-loses-history.md) | fixed |
| [A kill at the end of a snapshot restore deleted all blocks](bugs/110-interrupted-restore-drops-blocks.md) | fixed |
| [False snapshot offers blocked catch-up](bugs/111-false-snapshots-block-catchup.md) | fixed |
| [Deleting data/ in a halt kept the chain halted](bugs/113-application-ahead-in-halt.md) | fixed |
| [A lost ABCI connection went unnoticed](bugs/114-lost-abci-connection.md) | fixed |
| [Damage to a version field or the genesis cache stopped every start](bugs/115-damaged-version-or-genesis-cache.md) | fixed |
| [A repair took one peer's events](bugs/116-repair-takes-one-peers-events.md) | fixed |
| [A repair never ended](bugs/117-repair-never-ends.md) | fixed |
| [A damaged link was neither reported nor repaired](bugs/118-damaged-link.md) | fixed |
| [CheckTx was called before InitChain](bugs/120-check-before-init-chain.md) | fixed |
| [A refused start wrote a segment](bugs/121-refused-start-writes-segment.md) | fixed |
| [A leftover trusted_height blocked the next sync](bugs/122-leftover-trusted-height.md) | fixed |
| [A node without data/ never offered its old application a snapshot](bugs/application-ahead-of-pruned-peers.md) | fixed |
| [A catch-up that never overtook the chain](bugs/catch-up-slower-than-the-chain.md) | fixed |
| [A damaged last block keeps the chain halted after its repair](bugs/damaged-last-block.md) | fixed |
| [One start removed the refusal to export a truncated store](bugs/export-after-sealed-truncation.md) | fixed |
| [An export of a damaged store omitted confirmed transfers](bugs/export-after-truncation.md) | fixed |
| [A node with a gap from block 1 could not replace its application](bugs/gap-from-block-one-stops-node.md) | fixed |
| [Deleting data/ lost the validators that InitChain had supplied](bugs/init-chain-validators-lost.md) | fixed |
| [A block with over 32 MiB of results could not be repaired](bugs/large-results-never-repaired.md) | fixed |
| [A peer with a gap kept others from restoring a snapshot](bugs/peer-with-gap-blocks-snapshot.md) | fixed |
| [A node with a key stored each repair once per peer](bugs/repair-repeats-batches.md) | fixed |
| [Complete results that 2c8fdea had stored were refused](bugs/replayed-results-refused.md) | fixed |
| [A restore waited five minutes for a dead holder](bugs/restore-waits-for-dead-holder.md) | fixed |
| [A pruning node ignored snapshots below its own blocks](bugs/snapshot-below-own-base.md) | fixed |
| [A snapshot deleted the blocks that a node had to retain](bugs/snapshot-deletes-retained-blocks.md) | fixed |
| [An export under sudo kept the node from starting](bugs/sudo-export.md) | fixed |
| [A trusted block above the snapshot prevented the sync](bugs/trusted-block-after-snapshot.md) | fixed |
| [A node followed a false chain past its trusted block](bugs/trusted-hash-not-enforced.md) | fixed |
| [After a sync with a trusted block, a key did not sign](bugs/wiped-node-lacks-links.md) | fixed |
| [A failed flush of an index hung the node](bugs/failed-index-flush-hangs.md) | fixed |
| [A failed write of an index's manifest panicked the node](bugs/index-manifest-panic.md) | fixed |
| [Repairs used the block size of another height](bugs/repair-sized-by-another-block-limit.md) | fixed |
| [A replay kept an emptied application from its snapshot](bugs/replay-before-snapshot.md) | fixed |
| [An empty application executed blocks up to a gap](bugs/sync-into-gap.md) | fixed |

## Staking, genesis and upgrades

| Decision | Status |
|---|---|
| [Proof of possession for a new validator](decisions/proof-of-possession.md) | current |
| [Changing rules on a running chain](decisions/rules-version.md) | current |
| [The price of state, hostile blocks, and accountable stake](decisions/state-price.md) | current |
| [Taking over a CometBFT chain](decisions/takeover.md) | current |
| [One data path, on top of a released 0.4.0](decisions/release-0.5.0.md) | current |

| Limit | Status |
|---|---|
| [A key can get power while its node does not run](limits/key-without-node.md) | current |
| [An upgrade from 0.2.0 loses pending transactions](limits/pending-transactions-of-0.2.0.md) | current |

| Bug | Status |
|---|---|
| [A slash burned stake that was delegated after the offense](bugs/slash-of-later-stake.md) | **partly open** |
| [Stake that voted only between two offenses was slashed](bugs/slash-between-offenses.md) | **partly open** |
| [Valid key rotations halted the chain for good](bugs/123-rotations-halt-chain.md) | fixed |
| [A rotation completed to a key that had never signed](bugs/124-rotation-to-silent-key.md) | fixed |
| [An upgraded archive gave a wrong audit](bugs/125-upgrade-omits-events.md) | fixed |
| [A relaunch changed a rotated validator's address](bugs/126-relaunch-changes-address.md) | fixed |
| [A large slash made block results unreadable](bugs/127-slash-results-unreadable.md) | fixed |
| [An accepted genesis file omitted staked validators](bugs/128-genesis-omits-validator.md) | fixed |
| [A double vote escaped its slash](bugs/129-double-vote-escapes-slash.md) | fixed |
| [A frozen set held the wrong unbonding stake](bugs/130-frozen-set-unbonding.md) | fixed |
| [Jail lists and edited genesis files were misread](bugs/131-genesis-input-misread.md) | fixed |
| [The documented launch failed for an owner with several keys](bugs/133-launch-entry-order.md) | fixed |
| [The documented genesis defaults did not apply](bugs/134-genesis-defaults.md) | fixed |
| [A new validator with over two thirds halted a live chain](bugs/entry-with-two-thirds.md) | fixed |
| [An export during a large slash gave a genesis file that no node accepted](bugs/export-overdue-unbonding.md) | fixed |
| [A genesis file without validators was refused](bugs/genesis-without-validators.md) | fixed |
| [A relaunch lost the age of validators](bugs/relaunch-reorders-validators.md) | fixed |
| [Pending rotations halted a chain with small powers](bugs/rotation-trials-halt-chain.md) | fixed |
| [A second trial after an unjail ends the quorum](bugs/second-trial-ends-quorum.md) | fixed |
| [The slash of millions of records could not be stored](bugs/slash-exceeds-record.md) | fixed |
| [A rotation halted a chain at a bare quorum](bugs/trial-at-bare-quorum.md) | fixed |
| [One account could break the list of validators](bugs/validator-list-unbounded.md) | fixed |
| [A vote on the block size revived expired evidence](bugs/evidence-age-after-size-vote.md) | fixed |
| [Accepted evidence was lost in a restart](bugs/evidence-lost-in-restart.md) | fixed |
| [After a takeover, an offense of the former chain got a false time and power](bugs/evidence-of-a-former-chain.md) | fixed |
| [Free evidence stalled blocks and payouts](bugs/free-evidence-stalls-blocks-and-payouts.md) | fixed |
| [Release 0.4.0 ran on a home from a backup of 0.5.0](bugs/downgrade-opens-restored-home.md) | open |

## Tests and measurements

| Decision | Status |
|---|---|
| [The checker judges windows by recorded times](decisions/checker-recorded-times.md) | current |
| [23 contradictions in the manual of 0.4.0](decisions/contradictions-in-the-manual.md) | current |
| [The default test run](decisions/default-test-run.md) | current |
| [Emulating links and disks for 403 processes](decisions/fault-emulation.md) | current |
| [Emulating link capacity and TCP's window](decisions/link-capacity.md) | current |
| [Tests that had been loosened](decisions/loosened-tests.md) | current |
| [The mesh on separate machines](decisions/mesh-on-separate-machines.md) | current |
| [Model checking](decisions/model-checking.md) | current |
| [Does each node fault's test fail on the first release?](decisions/node-fault-tests.md) | current |
| [Checking the promises from the outside](decisions/promise-check.md) | current |
| [The promise check on the mesh](decisions/promise-check-on-mesh.md) | current |
| [The promise check on release 0.4.0](decisions/promise-check-on-release.md) | current |
| [The suites that CI leaves out, on release 0.4.0](decisions/release-runs.md) | current |
| [The independent reproductions on release 0.5.0](decisions/reproductions-on-fifth-release.md) | current |
| [The last check of 0.5.0](decisions/last-check-of-0.5.0.md) | current |
| [Random administration on real processes](decisions/random-administration.md) | current |
| [Lying nodes, and checks that could not fail](decisions/scenario-checks.md) | current |
| [The simulator](decisions/simulator.md) | current |
| [The CometBFT tests under pauses](decisions/stock-tests-under-pauses.md) | current |
| [1,000 validators on separate machines, with the mesh](decisions/thousand-machines.md) | current |
| [Where the time goes](decisions/where-the-time-goes.md) | current |
| [The mesh's figures on one host](decisions/one-host-figures.md) | superseded |
| [The mesh's figures in virtual time](decisions/virtual-time-figures.md) | superseded |
| [The full network in virtual time](decisions/virtual-time.md) | current |
| [Baseline](decisions/baseline.md) | figures of an earlier release |
| [Design review of the whole tree](decisions/design-review.md) | review of an earlier release |
| [Final measurements](decisions/final-measurements.md) | figures of an earlier release |
| [The figures of the first release](decisions/first-release-figures.md) | figures of an earlier release |
| [From one machine to a thousand](decisions/multi-machine.md) | method current; figures of an earlier release |
| [The last figures of the relays](decisions/relay-figures.md) | figures of an earlier release |
| [jisoo.json: 0.3.0 against 0.2.0](decisions/third-release-figures.md) | figures of an earlier release |

| Bug | Status |
|---|---|
| [Three violations in the record of clients without a confirmed cause (open)](bugs/unrepeated-record-violations.md) | **open** |
| [The upgrade test's set-up fails when 0.1.0 falls behind](bugs/upgrade-test-on-starved-host.md) | **open** |
| [The test of commands under faults took an old frame for a repaired link](bugs/fault-test-stale-liveness.md) | fixed |
| [An RPC test changed a state that a pool was reading](bugs/rpc-test-changed-shared-state.md) | fixed |
| [The test of the first election vote failed once](bugs/election-vote-test-failed-once.md) | **open** |
| [The signal for a profile ended a process that was starting](bugs/profile-signal-ends-child.md) | fixed |
| [A stop during the start failed, and nohup had no effect](bugs/stop-signals.md) | fixed |
| [A deferred wait turned a panic into a silent hang](bugs/deferred-wait-hides-panic.md) | fixed |
| [A halt test failed for lack of status samples](bugs/halt-without-status-samples.md) | fixed |
| [partition-settled could have a block in flight](bugs/settled-partition-has-block-in-flight.md) | fixed |
| [A snapshot test stalled its own chain](bugs/snapshot-test-rejects-polka.md) | fixed |
| [A snapshot test could miss its trigger](bugs/stalled-snapshot-test-misses-trigger.md) | fixed |
| [The test of a late snapshot chunk closed its own link](bugs/late-chunk-test-closed-its-link.md) | fixed |
| [A test stopped a copied replica before its log was complete](bugs/marker-test-stopped-too-early.md) | fixed |
| [Gossip and subscription tests failed on a saturated host](bugs/gossip-tests-on-wall-time.md) | code replaced by [mesh-switch](decisions/mesh-switch.md) |
| [How many nodes a sentry serves](decisions/nodes-behind-a-sentry.md) | current |
| [A thin link to the signer stayed full of proofs, and no key signed](bugs/signer-link-full-of-proofs.md) | fixed |
| [The simulated operator confirmed a move only once](bugs/simulator-confirms-move-once.md) | fixed |
