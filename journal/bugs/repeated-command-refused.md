# Repeated commands were refused because their key or output existed

**Found by:** a model that wrote none of the code, testing the operator's commands.

**Symptom:** Of 120 runs of `key generate` and `credential observer`, 64 were killed in time. Ten repetitions of the first were refused.

**Cause:** In all ten the command had stored its last change, and after the repetition every replica had the finished key.

**Fix:** The refusal stays, and now says so.

**Tests:** None: the behavior is unchanged.

**Cost and alternatives:** Accepting an existing name was rejected: an operator who replaces a leaked key would get that key again. An
existing output may likewise be the home that is to be revoked.
