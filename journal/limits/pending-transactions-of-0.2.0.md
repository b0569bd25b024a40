# An upgrade from 0.2.0 loses pending transactions

**Found by.** A model that wrote none of the code. One of its upgrades with pending transactions seemed never to finish.

**Result.** In six runs of its script, the chain resumed, and the 228 transactions that were pending at the halt height never committed. The script waits 150 s for them, and prints nothing meanwhile.
A restart on 0.2.0 itself lost its 204 too, and an upgrade from 0.3.0 lost none. No run showed a hang.

**Cause.** Release 0.2.0 keeps pending transactions only in memory, as its manual says, and logs `pending transactions may be lost` when it stops. No later release can recover them.

**Change.** The [upgrade guide](../../docs/operating/upgrading.md#from-020) now says that clients must send them again.
