# `block` kept an error after a repair

**Found by.** A model that wrote none of the code, testing damaged block stores.

**Symptom.** An intact height gave the damage error until three other heights were read.

**Cause.** The cached block kept the error of loading its previous state.

**Fix.** That error removes the block from the cache.

**Test.** `TestBlockIsServedOnceItsPreviousStateIsReadable`.
