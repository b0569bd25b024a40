# Dead validators were listed as not voting instead of missing

**Found by.** A model that wrote none of the code, checking the record of clients under random faults.

**How it showed.** For 13 s after two validators were killed, nodes on a saturated host counted their power as reachable.

**Cause.** The status subtracted the ready signers of the last 4 s from the validators that gossip counts as reachable. Gossip's timeout steers routes
and proposal timeouts, and grows by up to 32 s in an overload.

**Fix.** In a halt, both sets come from the statements of one period: the last 4 s, or the last two polls if those take longer. The same set tells the
signer that its node may be isolated, which `signer status` could otherwise show as a halt for as long.

**Tests.** `TestValidatorThatDiesInHaltIsMissing` through the binary, and `TestRespondentsLastUntilTheyMissAPoll`.

**Cost.** A validator whose answers take longer than that period is listed as missing.
