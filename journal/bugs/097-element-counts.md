# B97: messages are decoded before their counts are checked

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** One unsolicited catch-up response of 32 MiB took 1.3 GB. Claims with 260,000 empty members, within a stranger's budget, stopped a live chain.

**Cause.** An empty element takes two bytes on the wire and about a hundred in memory, and counts were checked afterwards. `ClaimFromProto` formatted two
errors per member first. Routed payloads ran on the goroutine that delivers votes, and recovery payloads of any sender under the signer client's lock.

**Fix.** `protolimit` counts the elements of envelopes, statements, control messages, pool messages, blocks and catch-up responses without allocating.
A response of a peer with no pending call is dropped undecoded. Routed payloads have two queues of their own, for validators and for others,
and are forwarded without unknown fields. Only validators' recovery payloads reach the signer session.

A requested block of empty transactions still took 28 times its size with their hashes, and the rules do not limit their number. Catch-up now decodes such a *dense* block
only after verifying its commit, whose parts hash covers every byte. A repair knows only the ID of the block below its own, so it takes those one at a time.
Batches of transactions are counted first, and senders split them accordingly.

**Tests.** `TestRefuseElementCountsBeforeDecoding`, `TestSlowRoutedPayloadOfOutsiderDelaysNothingElse`, `TestDecodeNeitherUnsolicitedNorOversizedResponse`,
`TestRefuseClaimWithManyMembersBeforeConvertingThem`, `TestCountNestedElementsWithoutAllocation`, `TestVerifyCommitOfDenseBlockBeforeDecodingIt`,
`TestSyncAndRepairCommittedDenseBlock`, `TestAcceptOnlyBatchesOfAsManyTransactionsAsPeersSend`.

**Cost.** One more pass over the field headers of each message. A repair fetches the blocks above a dense one several times. A batch of over 32,768 transactions from an
earlier release is dropped.
