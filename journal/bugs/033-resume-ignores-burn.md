# A resume opened an imported burn

Found by a model that wrote none of the code, testing stock CometBFT keys. After `signer resume --height`, the key signed in
rounds that its import had closed.

**Cause.** The rule for resumed slots came before the check of the burn, and no stock rule read `lock_unknown`.

**Fix.** Both are checked first, for requests and for the votes that a resume or a peer proof accepts again.

**Tests.** `test/stock` `TestMockChain`: `ResumeKeepsImportedBurn`.
