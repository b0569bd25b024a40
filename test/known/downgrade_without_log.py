# Expected failure: release 0.4.0 runs on .*
"""Release 0.4.0 is started on homes of this tree that have no log: one from `signer replace`, and one whose data/ was deleted.

CONTROL=1 lets this tree run on each home first, which creates the log.
"""
from harness.native import *


def is_opened_by_earlier_release(cluster, replica):
    if IS_CONTROL:
        replica.start()
        cluster.run_admin("signer", "status", "--wait", "30s")
        replica.stop()
    select_binary("7df23c41")
    replica.start()
    has_exited = wait_until(lambda: not replica.is_running(), 4)
    select_binary("haltsafe")
    cluster.restart_replicas(replica)
    return not has_exited


def check_downgrade():
    cluster = Cluster("main", ["validator"])
    Network([cluster], {"validator": 10}, parameters={"block_interval_ms": 300}).start_chain(height=3)
    first, second, _ = cluster.replicas
    first.stop()
    shutil.rmtree(first.home)
    cluster.run_admin("signer", "replace", "a", "--output", first.home)
    opened = ["a home from `signer replace`"] * is_opened_by_earlier_release(cluster, first)
    second.stop()
    shutil.rmtree(f"{second.home}/data")
    opened += ["a home without data/"] * is_opened_by_earlier_release(cluster, second)
    return not opened, f"release 0.4.0 runs on {' and '.join(opened) or 'no home'}"


run_check(check_downgrade)
