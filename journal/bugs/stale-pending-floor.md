# The upgrade stopped a stock key whose claim floor was still pending

**Found by:** a model that wrote none of the code, testing the fix of bug 27.

**Symptom:** A cluster on 2c8fdea had restarted before its generated key saw the chain. The key claimed and signed, but
after the upgrade it waited for `signer resume`.

**Cause:** That release ignored the pending floor, and only the end of a first lease removed it.

**Fix:** A replica that starts from an earlier registry ends the floor of a key that has an RPC, has signed, and holds
no first lease. Any other pending floor stays.

**Test:** `test/stock` `TestMockChain`: `UpgradeEndsOnlyStalePendingFloor`. The original case passes.

A model that checked the fix found that ending the floor, or dropping a stale export, made commands fail for the rest of a rolling
upgrade: 2c8fdea is sent no such change. Both now wait while a peer runs that release.
