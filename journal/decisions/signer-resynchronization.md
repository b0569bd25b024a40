# A replica's restart at 10,000 keys

**Problem.** Restarting one replica stopped most or all signing for over 40 s. A replica sent the Joins of all keys in one frame to a peer
that it heard anew. Handling them took longer than `peerTimeout` (1 s), so the peers counted as dead, and their next frames started it again.

**Method.** Two key holders, a witness and a throwaway driver shared four cores of a busy machine. The cluster had 10,000 keys on five synthetic
chains, and 200 of them voted every second through the real client. Misses are precommits, from when the replica listened until it was unfenced or
40 s had passed. The versions alternated, but only twice: two restarts before, and four after (three in one run).

| | Unfenced for all keys | Missed | Peak memory of the restarted replica | Signing after a restart of all three |
|---|---|---|---|---|
| All Joins at once | Not within 40 s | 7,480 and 4,700 of about 8,200 | 1,279 and 1,020 MiB | Not within 60 s (one run) |
| 256 keys per heartbeat | 11.1, 11.6, 12.1 and 12.6 s | 0 | 480 to 710 MiB | 12.9 and 15.6 s |
| The same, with both peers on 0.3.0 (one run) | 12.6 s | 312, and 80 while it started | 859 MiB | Not run |

**Options.**

- A cyclic index into the active keys, as in the prototype. A removal shifts the keys under the index, and a key is skipped. The prototype also
  paced leases and open votes, which would wait for up to 10 s. It was not measured here.
- A longer `peerTimeout` was not tried: it delays every failure detection, and the replica would still sign nothing while it handles the frame.
- **A queue of keys per peer**, chosen. A removed key is dropped when it is dequeued, and an added key sends its own Join. A restarted
  resynchronization appends only the keys that are not queued, so none starves. Only Joins are paced. CometBFT keys are enqueued first, and keys
  without a Join do not count, so a reconnection of members takes one pass.

**Safety** does not depend on when a Join is sent. A restarted replica is fenced per key until that key's proof, acknowledgements count only between
registered incarnations, and a Join is built when it is sent. Pending claims, trust roots and the eviction of a silent process are not paced.
No frame changed.

**Cost.** A key regains its third replica up to 1 s later per 1,024 keys. Peers on 0.3.0 still send all Joins at once.

**Wrong guess.** A first test allowed 272 new members in any 250 ms, and saw 512: the first batch is sent at once, and the next heartbeat can
follow sooner than a full interval.

## Other changes, each by itself

| Change | Result |
|---|---|
| `KeyIndex` for commands that name many keys | Finding all 10,000 takes 23 to 30 ms, from 1.9 to 2.3 s (`BenchmarkFindAllKeys`). `key prove` still searches per name |
| No halt proof is evaluated without bundles on a live chain | Removes a pass over all validators per fenced key and replica. Not timed. The first claims of 200 keys were no faster: 29 s, against 24 to 27 |
| 30,000 node connections, from 8,192 | One replica held 19,000 idle connections, at 39 KiB each. The machine's limit of 20,000 descriptors prevented more |

**Missed: `signer status` in 1 s.** It takes 1.3 to 2.7 s with no node, and 2.1 to 4.9 s with 200 keys voting; the first call is the slowest.
Decoding JSON is 47% of the command's CPU time, and checking the key files 13%. Each replica sends every key's status and the whole registry, so
the target needs a smaller response. Nothing was changed.

## The prover's shortcut is withdrawn

a5714762 skipped the evaluation of a halt proof without bundles. Its gain was not timed, and it changed the simulator's schedule, so that the only known
seed of [the stalled second migration](../bugs/second-migration-stalls.md) no longer reached that stall. It is reverted until a scripted schedule replaces that seed.
