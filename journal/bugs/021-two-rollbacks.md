# One replica rolled back twice kept the chain halted

**Found by:** a model that wrote none of the code, reproducing a stall that Spin had found.

**Symptom:** Each key holder lacked one vote, so both counted as restored, and neither could repair the other.

**Cause:** Only an intact record could supply a missing signature.

**Fix:** A complete record that lacks only an earlier signature, which the receiver covers, may supply the later one.

**Tests:** spec/record.pml checks progress after two rollbacks of one replica; `TestRecordsThatLackDifferentVotesRepairEachOther`.
