# More than two thirds must return after restores

**Found by:** generated scenarios. A model that wrote none of the signer checked the argument.

**Symptom:** The chain stays halted with 70% online if 30 of those points were restored, or if one restarted operator has 40%.

**Why no fix is possible:** A later block can exist if the absent, the forgetful and the liars together exceed two thirds.

- With 30% restored and 30% absent, 7% of liars suffice. The restored signers then see exactly what they see when no such block exists and
  all are honest. Resuming would fork the chain, with far less than a third lying.
- An operator of 40% that was rolled back silently looks restarted. With 30% absent, the two may have committed alone.
- Two thirds that were restored may have committed alone, so not even all the power proves the height.
- A migration's source that crashes in a halt is a restarted operator, and needs the same threshold.

A lower threshold is possible only by tolerating fewer liars or silent rollbacks than the fault model does, and refusal outranks resumption.
The five generated scenarios that were changed to expect a refusal with 69 to 75% online therefore stay as they are.

**Test:** `test/known/restored_power.py`. Without the restore, the same 70% resume.
