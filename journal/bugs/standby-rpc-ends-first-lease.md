# Attaching a standby with an RPC stopped a generated key

Found by a model that wrote none of the code, testing stock CometBFT keys. A key that signed without an RPC missed every
block until the standby had started.

**Cause.** The first lease ended when an RPC was configured, not when one answered.

**Fix.** A key that has signed goes on until an RPC is within five heights of its mark.

**Tests.** `signer/lease` `TestStandbyWithFirstRPCDoesNotEndTheLease`.
