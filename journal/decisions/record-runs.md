# Twenty seeds of the record of clients

A recorder runs 8 nodes and 12 replicas as real processes under clients and random faults for 180 s, and checks every answer against the promises. Odd seeds have an external application, and disks that lose unsynced writes.
Its checker excuses a lost transaction only if the origin and a node in another site have both lost their disks. Two runs shared four cores with builds and tests.

| Seed | Report | Cause |
|---|---|---|
| 33005, 33007 | Transactions executed out of order | [Fixed](../bugs/shared-transaction-breaks-streams.md) |
