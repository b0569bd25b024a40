# Windows stalled a key whose replica was cut off from its peers

**Found by:** a model that wrote none of the code, on real processes of `194cb7a4`, which added [round windows](../decisions/round-windows.md).

**Trigger:** Replica a loses its links to both peers, and one of those restarts and gets a halt proof. The node reaches all three.

| Symptom | Cause | Fix |
|---|---|---|
| Heights of a chain that needed the key took up to 48 s | Replica a still named its former peers, so its request was a rival of the majority's. When it won, the node saw a grant, and skipped each round only after 5 s | A replica requests and reports grants only with the peers that it hears |
| The key missed every block of a live chain, also if the cut healed and a later one separated the two continuous replicas | Two replicas were continuous, so the node made no claim. But the only connected majority had the resumed replica, which signs no first window | The node claims while any replica is resumed |

The simulator missed both, since it heals every cut before it checks that the chain and the keys recover.

**Tests:** `TestReplicaThatIsCutOffTakesNoWindow` and `TestResumedReplicaBesideContinuousMajorityClaims` in `signer/session`.
