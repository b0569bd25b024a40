# B97: messages are decoded before their counts are checked

**Found by.** A model that wrote none of the code, testing consensus and networking.

**How it showed.** One unsolicited catch-up response of 32 MiB took 1.3 GB. Claims with 260,000 empty members, within a stranger's budget, stopped a live chain.

**Cause.** An empty element takes two bytes on the wire and about a hundred in memory, and counts were checked afterwards. `ClaimFromProto` formatted two
errors per member first. Routed payloads ran on the goroutine that delivers votes, and recovery payloads of any sender under the signer client's lock.

**Fix.** `protolimit` counts the elements of envelopes, statements, control messages, pool messages, blocks and catch-up responses without allocating.
A response of a peer with no pending call is dropped undecoded. Routed payloads have two queues of their own, for validators and for others,
and are forwarded without unknown fields. Only validators' recovery payloads reach the signer session.

**Tests.** `TestRefuseElementCountsBeforeDecoding`, `TestSlowRoutedPayloadOfOutsiderDelaysNothingElse`, `TestDecodeNeitherUnsolicitedNorOversizedResponse`,
`TestRefuseClaimWithManyMembersBeforeConvertingThem`, `TestCountNestedElementsWithoutAllocation`.

**Cost.** One more pass over the field headers of each message. A requested block of empty transactions still takes 12 times its size, since rules
version 1 does not limit their number.
