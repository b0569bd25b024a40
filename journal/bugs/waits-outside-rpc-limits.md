# Waiting requests held the memory, and postponed the deadlines of others

**Found by:** a model that wrote none of the code, testing the RPC on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two JSON-RPC arrays read 48 MiB each and then polled. Every large request was refused for minutes | Only the writing of a reply was limited once memory was short | An array that holds memory starts no request after 10 s, if another message has been refused meanwhile | `TestWaitingBatchReleasesMemoryThatOthersLack` |
| Five submissions on one WebSocket were answered after 2.5 to 12 s while the application paused | A message was read, and its time started, only after the check of the previous one | Up to 16 messages are read ahead, and still run in order | `TestDeadlineOfWebSocketMessageIncludesWaitForEarlierOne` |

The wait for a block's publication, after a duplicate or refused transaction, now also ends at the submission's deadline.
