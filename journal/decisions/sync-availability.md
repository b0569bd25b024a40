# Syncing whenever a peer holds the data

## Problems

- At a halt on a checkpoint height, no header proves the newest checkpoint, and a restarted peer offered no other.
- A slow download outlived its snapshot: 723 MiB were fetched for 137 MiB, without an end.
- After one large delegation, the stored commit held only the new majority's signature, so the genesis set vouched for nothing.
- One failed chunk abandoned the restore, after which a Cosmos SDK application aborts every offer.

The first needed only the older checkpoint's manifest, which is read at start.

## Leases

Holding the file open would keep the snapshot, but not the blocks after it, and the node would need the next snapshot at once. Reusing
unchanged chunks of a newer snapshot fails under load, where 50 blocks touch every chunk. So a request leases both. Limits per peer are
useless because IDs are free; the limits are four snapshots and 4 GiB of blocks in all. ABCI has no call to keep a snapshot, so for an
external application only the blocks are leased.

Over 2.5 MB/s a node now fetched 34 MiB for a 34 MiB snapshot. Over 50 kB/s it fetched 6 MiB for 5 MiB, in seven times the snapshot's
normal life.

## Links

Serving the fuller commit of the next block would fix the reported case, but not a set that has really been replaced. Keeping every header
at which the set changed costs about 30 KB a block on a busy chain. Instead a node checks each recorded commit against its last link, and
stores the block before the first that fails. That block always passes and names the next signers, so the chain is complete from
genesis. It is not complete from a height in between: if a large validator comes and goes while the genesis keys keep signing, there is no
link, and a node that stopped meanwhile trusts nobody who still signs. A link is therefore also stored when a tenth of the power has moved.

Data of 229d78f has no links before the upgrade, so `trusted_hash` remains for that, and against long-range forks.

## Archives

A new archive took a snapshot within a second, before it knew of the one peer with all blocks. It now asks its peers for their ranges for
10 s first. Never taking a snapshot would leave a wiped validator with `retain_blocks = 0` out for good.

## Timeouts

A request used to be dropped after 4 s, and its late response with it, so a congested link paid for data and threw it away. Now a slow
request is repeated at another peer while the first stays open, and expires only when its peer has delivered nothing for 16 to 256 s.
The window shrinks to three when responses take over 2 s.

Seventy of 91 nodes returned 117 blocks of 300 KB behind, all limited to 100 Mbit/s, on a busy host. The 21 others need 9.5 s to send that.
The first commit came after 17.6 s (one run; the earlier code was not run in this setting).
