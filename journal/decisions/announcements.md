# Announcements: a veto that repeats until the next claim

## The problem

A model that wrote none of the code found eight ways to sign twice in a halt on 0.4.0 ([the bugs](../bugs/clone-outlasts-veto.md)). All had one cause. A clone was stopped by a single
veto of a single challenge, and the absence of that veto counted as proof until the next claim. A process that entered by a peer proof sent no challenge. A veto reached one replica, in memory, and only if the
two processes had the same identity and replica key.

## The rule

A process whose membership rests on a halt proof or a handover is *provisional*. Until a claim is in force it announces itself and the peers that it signs with, every 500 ms. Any running member
that conflicts with an announcement vetoes it with the consensus key. The veto is logged. [The protocol](../../docs/design/signer-protocol.md#vetoes) has the table of conflicts.

This is still no proof: the veto must arrive within two rounds. [Round windows](round-windows.md) are one, from rules version 5.

## Options

| Option | Result |
|---|---|
| No peer proof while vetoed, alone | Ends one of the eight. Six were reproduced on such a build |
| Repeat the challenge through the collector | Every signer would do a majority read twice a second until the claims, and attesters would record a request of a handover's source. Not built |
| Keep the old veto, and sign it with the consensus key | Rejected on paper. It does not name the identity, so any validator could put replica A's nonce under B's identity into a challenge, and B would fence A for good |
| A veto fences the receiver's whole cluster | Rejected. One cloned replica whose veto crosses its original's would stop all three. Two majorities share an index, so a veto per index suffices, once peers pass announcements on and evict a vetoed peer |
| A veto for each key, and no other | Built first, on the guess that a pass over all keys per veto was the only cause of the 41 s delay with 1,000 keys. It passed 6 of 9 runs. In the others, under a load average of 150 to 240 on 32 cores, hundreds of keys stayed unfenced for 30 s. Their logs were not kept. The likely cause is answers of 236 KB, twice a second, against a budget of 192 KiB a second |
| One veto for all keys, by any consensus key | Rejected. Whoever holds one key could stop the cluster's others |
| One veto for all keys, by the replica key that a clone shares (chosen, with a veto for each key where the replica keys differ) | One small message, which overtakes bulk data and has twice the backlog limit |
| Announcements (chosen) | One payload per node. The end of the announcements is the acknowledgement, so nothing else is retried |

For the superseded replica that a restart readmitted, a veto is not needed if the log is intact: a replica now logs a peer's incarnation before it replies, and a halt proof starts from the logged ones.

For two nodes with one node key, the first idea was to trust the peer's report of the conflict. Any peer could then have kept a key fenced in every halt. So the two processes sign each other's random
incarnation, which no earlier process can, and the peer only carries that proof. It costs one more dial of the refused process: 4.5 s in `TestReportSharedNodeKeyToBothNodes`.

## What went wrong on the way

- Announcements at a fixed 500 ms raised the messages of an overloaded recovery from under 426 to 576 a minute, and failed `TestSendFewerRecoveryMessagesInOverloadAndStillRecover`. The interval then included the overload delay, up to 8 s. That was wrong for a member, since the other validators need not be overloaded. Only fenced replicas slow down now.
- A suspended target announced itself, was vetoed by its restored source, and then needed two statements. It cannot sign, so it no longer announces.
- A vetoed replica showed each new nonce to its original, which vetoed it again twice a second. With logged vetoes that was a write each time.
- With their flood restored from 200 to 500 messages, two tests of `internal/routing` showed that a node's own broadcasts could get it disconnected, and so stop its vetoes. It now drops the excess itself.
- A late veto of a continuous member stayed in its log, and would have blocked a restart in any later halt. It now ends with the next height.
- A model that wrote none of this [broke it in three ways](../bugs/gaps-in-announcements.md), and a test of real processes in a fourth.
- The stored veto was first reported before the log line of the start, where nobody looks. It now follows the first verified height.

## Costs

- A peer proof takes one more flush at both peers. A peer whose disk hangs gives none, so a restart beside it costs a claim, about four blocks. It cost no block before.
  The two tests of counterexample 03 had a proof from a stalled disk. They now require that it waits, and check the same slots once the disk has resumed.
- A restart no longer ends a veto. After a clone has vetoed its original, the operator must stop the clone and run `signer confirm-moved`, or wait for a live chain.
- A surviving replica of a recovered cluster keeps all of its replacement fenced in a halt, where it fenced one replica. The operator's statement is false then.
- Two nodes with one node key fence a restarted signer in a halt, even if it has no clone.
- A node can fence its own key until the next claim or statement, by a false report of such a twin. It could already waste that key's votes.
- While keys are provisional, the network carries at most 16 more floods a second, and each such node two messages a second to the key's other nodes.

A clone that runs 0.4.0 announces nothing, and keeps that release's rules.
