# A stop during the start failed, and nohup had no effect

**Found by:** a model that wrote none of the code, testing the core on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| SIGTERM during the replay of blocks gave exit code 1, in 16 of 30 stops | Only the tasks' cancellation was taken for a stop | So is that of the start |
| A node or replica under `nohup` stopped at the end of the login session | Asking for SIGHUP replaced its inherited disposition | An ignored SIGHUP stays ignored |

**Test:** `stop_signals.py` in `test/known`.
