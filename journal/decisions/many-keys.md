# One node for many keys

## The problem

A node served one key. The operator of `jisoo.json` therefore ran 120 full nodes, which all received, verified and executed the same
blocks: 36 cores and 83 MB/s of uplink on small machines at 3,000 tx/s. `migration-600.json` took 154 s to start, and its worst key signed 93%.

## The consensus machine

| Option | Verdict |
|---|---|
| One machine per key | Not built. Each would count every vote, so a height costs keys × validators |
| One machine, and one lock and step for all keys | Wrong. The standby can win the precommit of one key and the primary that of another, and a key that is fenced in a burned round must skip while the others vote |
| One round and tally, with a lock, record and step for each key | Chosen |

The specification is "one machine per key, all of which receive every message at once". It settled the doubtful cases. A node used to
wait for its own proposal even if it seemed absent; now only the proposing key does, or one fenced proposer would cost its siblings a timeout.
Two things are shared although separate machines would not share them, and neither affects safety: any key's expired timeout lengthens later
rounds, and any key's mark in a later round ends a round that already has its closing quorum.

With one key, the traces of simulator seeds 0 to 299 were byte for byte those of the earlier machine.

Each event makes one pass over the keys. What costs time linear in the validators, such as whether a round is hopeless, is computed once
per pass, and the certificates that all records of a cluster share are counted once. `BenchmarkManyKeys`, per height:

| Keys | Results of a step in 16 events | One result per event |
|---|---|---|
| 60 | 0.16 ms | 0.5 ms |
| 600 | 1.5 ms | 26 ms |
| 2,000 | 5.9 ms | 231 ms |

So the cost is linear only while results arrive in batches. They do: a replica answers a step in few frames, and the client merges
whatever arrives while the node is busy. Tracking which keys an event can affect would remove the right column, but every rule would
then have to declare what it reads. We kept the rules readable instead.

## The monitor

A dashboard asked the nodes of each key for a report every 2 s, which is 1,800 routed messages for 600 keys on two nodes. A report now covers
all keys of its node, with exceptions for those that differ, and one request goes to each set of keys that share their nodes: 3 messages.

## What went wrong

- **A recovery message was attributed to the wrong key.** The first simulator runs gave the receiver the sending node's first key as the
  origin. Challenges name their collector and a veto must come from the key itself, so both were dropped: 52 of 100 seeds failed, and one
  of them, with a clone, signed twice. This was in the simulator's model, before any node had several keys. A message now arrives with all keys of its node.
- **A node's keys did not hear one another.** Halt proofs need the attestations of the siblings, and a broadcast left out its sender.
- **600 keys did not start.** Each key sent its own broadcasts for the proof at genesis, and the standby closed the connection at 100 a
  second. With one envelope for all keys of a node, they start in 9 s.
- **The notice of a slow build** went out as the node's first key, while receivers heed only the proposer. Found by reading.

## Results

[The performance page](../../docs/performance.md#many-keys-on-one-node) has the figures. With 60 keys per node, these passed on the mesh:
`seventy-return`, `clone`, `split-votes`, the four other migrations, all of `scenarios/recovery`, and the 49 files of `scenarios/adverse` and its `generated`
directory in which a site has more than one key. Those with a clone ran as real processes, and the rest in virtual time, once each.
`pointed-before-migration` and `uninformed-source` stalled on an earlier commit of the mesh, and passed in both layouts on a later one.

The simulator passed 4,000 seeds with many keys before recovery messages were batched, and 2,999 of 3,000 after. Seed 15130 stalls: both clusters
of a halted migration are rolled back, and two of three keys stay fenced although the command repeats. 1,200 further seeds of that profile
passed in each layout, so we do not know whether it needs a shared node.

On four cores that a virtual-time run shared, `migration-600` started in 8.8 to 10.3 s and moved the keys in 4.0 to 4.9 s in three runs. On an earlier
commit and beside a test suite, that took 15.7 and 9.3 s. No key missed a block.

A key that was rotated on a running pair missed its first block, at which it has one unit of power and no claim yet. The old key signed that block.
