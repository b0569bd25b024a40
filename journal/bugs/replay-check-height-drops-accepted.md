# With a high replay_check_height, a snapshot dropped accepted transactions

Found by a model that wrote none of the code, testing the transfer of transaction hashes.

A node's accepted transaction stayed `dropped` after the node restored a snapshot below its `replay_check_height`.

Cause: the transaction waited for the hashes of the skipped blocks, and the node copied none below the setting.

Fix: the node also copies the hashes that its waiting transactions need. Omitting their check could execute them twice.

Test: `TestOrphansGetHashesBelowReplayCheckHeight`. Cost: 16 bytes of transfer per transaction of the skipped blocks.
