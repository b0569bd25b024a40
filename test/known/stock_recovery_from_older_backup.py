# Expected failure: the old cluster has the record of the recovery: False
"""A CometBFT key is recovered from an admin backup that predates a migration away and back. `signer status` with that home
does not retire the key on the old replica, so stock_old_cluster.py has no workaround.

CONTROL=1 takes the backup after the migrations.
"""
from harness.stock import *


def check_retirement():
    old, interim, new = Cluster("old", "a"), Cluster("interim", "a"), Cluster("new", "a")
    other, node = Node("other"), Node("node")
    public_key = old.generate_key()
    start_chain(old, public_key, other, node)
    old.get_status()
    old.run_admin("signer", "backup", "--output", "admin.backup")
    old.run_admin("key", "migrate", "--to", "interim/admin")
    interim.run_admin("key", "migrate", "--to", "old/admin")
    if IS_CONTROL:
        old.run_admin("signer", "backup", "--output", "admin.backup")
    interim.kill_replicas("a")
    old.kill_replicas("a")
    shutil.rmtree("old/admin")
    run_program("haltsafe", "signer", "restore", "admin.backup", "--home", "old/admin")

    def recover_key():
        return old.run_admin("signer", "recover", "--to", "new/admin", "--timeout", "60s", check=False).returncode == 0

    require_within(recover_key, 400, "the recovery")
    # This waits with `signer status`.
    old.start_replicas("a")
    is_retired = wait_until(lambda: "export" in old.get_status()["keys"][0], 5)
    return is_retired, f"the old cluster has the record of the recovery: {is_retired}"


run_check(check_retirement, 700)
