# A second trial after an unjail ends the quorum

**Found by:** a model that wrote none of the code, testing key rotations.

**Symptom:** With powers of 2, 2, 1 and 1, two jailed validators rotated to keys without nodes and unjailed. The chain halted.

**Cause:** A trial started at once if no validator was absent, and absent keys on trial had stopped counting as such.

**Fix:** That exception covers only a single trial. Further ones wait until the quorum has room.

**Test:** `TestTrialsAfterJailKeepTheQuorumIfAllOthersVote`.
