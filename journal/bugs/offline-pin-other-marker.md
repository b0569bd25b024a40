# A pin of stopped replicas read another marker than theirs

**Found by:** a model that wrote none of the code, checking the fix of [undetected restores](012-undetected-restores.md).

**Symptom:** An earlier home was renamed back, and a reset was pinned before it started. The key signed about 120 slots twice if the
command had another `XDG_STATE_HOME` than the replica, or named the home through a symbolic link.

**Cause:** The command derived the marker's path itself, created an empty marker there, and took that for an intact log.

**Fix:** A replica writes its marker's path to `marker.json` in its home, and commands follow that. If the file is missing, was copied from
another path, or names an unreadable or empty marker, no mark of that log counts as final.

**Test:** `TestOfflinePinDoesNotTrustEarlierHome` (real binary).

**Cost:** Correcting a draft on homes that have never run with this release needs `--former-height 0`, or running replicas. A copy from
before a change of the replica's own `XDG_STATE_HOME` names the former marker, so the manual says to move that one.

**A second cause:** A home without `marker.json` must admit `key generate`, as after `signer init`. With another `XDG_STATE_HOME`, a few such commands
compacted its log past the replica's marker, and it started as intact. Each start of a replica now advances the log's generation by 2^24, and a command
still by one (`TestOfflineChangesDoNotHideRestoreFromUnknownMarker`, real binary). The format is unchanged.
