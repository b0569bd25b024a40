"""An admin home that has never reached its replica has no route to it, and changes the unused home beside it."""
from harness.native import *


def check_change():
    replica = Replica("copy", next(PORTS))
    run_haltsafe("signer", "init", "--dir", "main", f"--replica=a=127.0.0.1:{replica.port}")
    shutil.copytree("main/a", replica.home)
    replica.start()
    run_haltsafe("signer", "status", "--wait", "30s", "--home", "main/admin" if IS_CONTROL else replica.home)
    set_partitions([(ADMINISTRATOR, replica)])
    result = run_haltsafe("signer", "set-operator", "changed", "--home", "main/admin", check=False)
    is_applied = "changed" in Path("copy/config/registry.json").read_text()
    return result.returncode != 0 or is_applied, f"the command exited with {result.returncode}; the running replica has the change: {is_applied}"


run_check(check_change)
