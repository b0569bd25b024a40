# An interrupted `credential admin` could not be repeated (operator-11)

**Found by:** a model that wrote none of the code, on real processes of 0.4.0.

**Symptom:** The repetition said that the name was taken, and the new home said to repeat the command.

**Cause:** The certificate was registered before the home was marked complete, and an incomplete home was not recognized.

**Fix:** A home with a registered certificate of that name is marked complete. All of its files were written before the registration.

**Test:** `TestCommandsSeeChangesOfAnotherAdministrator`.
