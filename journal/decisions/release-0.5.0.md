# One data path, on top of a released 0.4.0

## Problem

The switch to the mesh was written as a part of 0.4.0, and failed CI twice. Meanwhile `7df23c41`, with relays by default, was released as 0.4.0. The switch
had therefore changed rules and formats that were no longer free to change.

## Options

| Option | Judgement |
|---|---|
| Delete the relays from `7df23c41` again, and redo the tuning | It would have lost the resends, the refusals for reused chain IDs and the measured tuning, all with their tests |
| Keep the switch, and give its changes new versions | Chosen |

## What needed a new version

| Change | 0.4.0 | 0.5.0 |
|---|---|---|
| Vote extensions; `initial_height`, `predecessor` and `consensus_params` in a genesis | Refused | Rules version 5. A converted CometBFT genesis starts at 5, so its hash differs from that of the unreleased code |
| Peer protocol | 3, in both builds | 4 |
| The signer's log | 3 | 4, which the switch already had |
| Blocks, checkpoints, the address book | | No change of format |

`test/upgrade` now builds `7df23c41` with and without the tag `mesh`. A new node replays a chain through rules versions 1 to 5.
