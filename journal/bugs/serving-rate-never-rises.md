# A sentry served blocks at 6.9 MB/s on any link

**Found by:** a model that tested consensus, with `PrepareProposal` filling blocks behind one sentry (consensus-5).

**Symptom:** On uncapped loopback, a block of 16 MiB for four validators took 25 s and 5 to 10 rounds. So did 4 MiB for twelve.

**Cause:** Parts take 60% of the uplink estimate, which starts at 100 Mbit/s. Above that, only a backlog of 192 KiB in the pacer could raise it,
and a sender that keeps to 60% never forms one.

**Fix:** The server reports that requests wait for its share. While they do, the link delivers over 40% of the estimate, and the peers see no queue, the estimate rises
by a quarter in each half second. The two layouts now make 40 and 45 blocks in 75 s, with no gap over 3 s, in one run each on busy cores.

Letting a proposed block take all of the spare uplink also passed, but a greedy peer could then make the node report a load of 1, and lose its children in the lanes.
Raising the estimate at any high load was not built: the hubs of busy lanes would probe their links until they saturate.

**Not fixed:** On a link that really carries 100 Mbit/s, the sentry needs 4.4 s or more for three copies of 16 MiB, which exceeds the first rounds' timeouts.

**Tests:** `TestDemandRaisesUplinkRateUntilLinkIsFull`, and [prepared_blocks_through_sentry.py](../../test/known/prepared_blocks_through_sentry.py).
