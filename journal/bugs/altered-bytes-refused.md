# Altered bytes got the status `refused`

**Found by:** a model that wrote none of the code.

**Symptom:** With one bit changed in the sender key of a paid withdrawal, or in the fee or amount of an unsent one, `tx broadcast` said `refused` for lack of funds. Funding the account, as the guide advises, never helps.

**Cause:** `CheckTx` verifies the signature last. [An earlier fix](070-failed-without-proof.md) made up for that only after a used nonce.

**Fix:** A single submission verifies the signature after every refusal that depends on the state. `broadcast_tx_batch` still returns the code of `CheckTx`.

**Cost:** One signature check for each such refusal.

**Test:** `TestDamagedBytesThatTheStateRefusesHaveNoStatus` alters each byte of a committed and of an unsent transfer.
