# `app_state` is checked at the first start

**Lead.** A model that wrote none of the code noted that `node init` and `signer pin` accept a genesis file with an invalid `app_state`.

**Result.** They do, and it is no bug. The field belongs to the application, which may be external, and the manual promises no check by those commands.
With an unknown field, a malformed address, a parameter out of range or a wrong type, `node start` exits with the cause, such as
`InitChain: genesis app_state: unbonding_blocks is -1, expected 2 to 1099511627776`. A pin of the corrected file names `--never-launched`, as in the
[runbook](../../docs/operating/runbooks.md#a-corrected-genesis-file).
