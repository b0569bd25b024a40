# One rejection in ProcessProposal and one crash halted four validators

**Found by.** A model that wrote none of the code, testing external applications.

**How it showed.** An application rejected a block once, and another validator crashed after its prevote. With 75% online, no block committed for 60 s.

**Cause.** The node kept the block as invalid for the whole height, while the others were locked on it. CometBFT precommits a block with a polka without asking the application.

**Fix.** A rejected block that breaks no rule of the chain is treated like one that is ahead of the clock: it gets a nil prevote until it has a polka, which includes
honest validators whose applications accepted it.

**Cost.** A rejected block is stored until its height ends.

**Test.** `TestPolkaOverrulesRejectionByApplication`.
