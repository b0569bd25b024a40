# An upgraded archive gave a wrong audit

**Found by:** two models that wrote none of the code, testing upgrades and clients.

**Symptom:** `block_results` of blocks from 229d78f lacked reward, commission and unbonding events, with no error.

**Cause:** That release stored none, and the derived fee and transfer events made the list look complete.

**Fix:** Such results are recognized by their header's rules version and the missing `distribution` event, which the
first rules now always emit. That also holds for copies that a repair fetched. `block_results` refuses them and names
the remedy, and their transactions carry the notice in `info`. Rebuilding in place needs a second execution of the whole
chain, which syncing a new archive already is.

Refusing every page stopped an exchange's deposit loop at the first block that it had not read before the upgrade, as a
model that wrote none of the code showed. Page 1, which has every transfer, is served.

**Test:** `TestResultsOfTheFirstReleaseAreNotServedAsComplete`.

**Cost:** An audit of heights from before that upgrade needs a newly synced archive.
