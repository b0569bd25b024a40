# In a halt, crashes seconds apart lost accepted transfers

**Found by.** A record of clients' requests under random faults.

**Symptom.** A node was killed, and other nodes 0.9 to 5 s later; a transfer that it had accepted was lost. In most runs, a crash of several
nodes in a halt lost transfers that had been accepted up to 5 s earlier.

**Cause.** A copy was written to disk only once the other one was known to be gone. A power loss closes no connection, and in a halt no
block ends the dependence on two memories.

**Fix.** Once a block is a second overdue, each node saves its transactions and its backups, and then new ones every 250 ms.

**Test.** `TestReplicatedTransactionsAreSavedInAHalt`.

**Cost.** Up to four durable writes a second while a halted node gets transactions. Beyond 8 MiB nothing more is saved than before, since those
writes would compete with the first block. A joint crash on a live chain, or one that takes both disks, still loses them.
