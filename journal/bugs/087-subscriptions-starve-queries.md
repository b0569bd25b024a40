# Subscriptions starved every query

**Found by.** A model that wrote none of the code, testing the default 500 subscriptions at 3,000 transfers a block.

**Symptom.** A node with one RPC worker refused all queries, and its subscribers fell behind.

**Cause.** After each block, every subscription joined the workers' queue ahead of requests, and ran CometBFT's matcher on every
transaction.

**Fix.** Only as many subscriptions as there are workers enter that queue. A text equality is tested before the matcher.

**Test.** `TestRequestOvertakesDueSubscriptions`.
