# One fast clock makes light clients refuse every block

**Found by.** A model that wrote none of the code, testing clients.

**How it showed.** With one validator 45 s fast, every block's time led by over 42 s, and CometBFT's light client, which allows 10 s, refused all.

**Cause.** Nodes prevoted a block up to a minute ahead, and later blocks continue from its time.

**Fix.** The limit is 5 s.

**Tests.** `TestRefuseBlockTimeThatLightClientsRefuse`.

**Cost.** A proposer that is over 5 s fast loses its turn. If a third of the power is that slow, each height takes three rounds.
