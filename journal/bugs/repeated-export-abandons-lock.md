# A repeated export signed a prevote against the lock (stock-5)

**Found by:** a model that wrote none of the code, reading `key export`, and then with the real binary.

**Symptom:** `key export --abandon-lock 1` failed on a full disk. An RPC then showed block 5. The repetition, without the flag, wrote the signed prevote for the
other block. With the flag and no answering RPC, it signed too.

**Cause:** The first attempt stored its verdict, as the export's last vote. A repetition returned the stored export before any check. The errors of the RPCs were dropped.

**Fix:** The registry never stores a withheld vote. Each attempt finds it in the retired logs, asks the RPCs, and needs the flag. If the chain has RPCs and none answers,
the export is refused. An export that 0.4.0 has stored gets the same checks while the logs exist.

**Cost:** After "stop the node", an operator with one RPC must attach another, or detach the node.

**Test:** `test/stock` `TestRepeatedExportChecksLockAgain`.
