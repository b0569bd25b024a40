# A confirmed backup protected nothing

**Found by:** a model that wrote none of the code, with real processes, in the first version of the [backups](../decisions/backups.md). No release had these.

**Symptom:** After a crash of every node and the loss of the origin's disk, an accepted transaction never committed.

| Trigger | Cause | Fix and test |
|---|---|---|
| The origin dials distant peers through a local proxy | Only the dialer's round trip includes the TCP handshake, so it took them for relays in its site. They took it for another site, and sent its backup back to it | A status says whether its receiver is distant. No node relays for a distant peer, or stores its own records. `TestOriginBehindAProxyIsNotItsOwnHolder` |
| The holder of an idle origin behind a sentry fails | Only the sentry noticed | An origin with pending records asks its holder every second. `TestLostHolderIsReplacedWithoutANewRecord` |
| The holder's `CheckTx` is stricter than the proposers' | A pool resends only what it finds valid | A holder also resends 128 KiB for each block of the backups that it refuses. `TestHolderResendsWhatOnlyItsOwnApplicationRefuses` |
| A sentry restarts, and its site is lost within seconds | The blocks of its catch-up ended its memory of the other site before the new connections were proven. The validator behind it had no memory | Such blocks do not count, and a node remembers what its peers report. `TestRestartedSentryIsNoHolder` |
