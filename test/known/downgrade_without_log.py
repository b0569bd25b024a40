# Expected failure: release 0.4.0 runs on .*
"""Release 0.4.0 is started on homes of this tree that have no log: one from `signer replace`, and one whose data/ was deleted.

CONTROL=1 lets this tree run on each home first, which creates the log.
"""
from harness.native import *


def is_serving(cluster, replica):
    """Return whether replica answers the administrator's status request."""
    return any(entry["name"] == replica.home[-1] and entry["reachable"] for entry in cluster.get_status().get("replicas", []))


def is_opened_by_earlier_release(cluster, replica):
    if IS_CONTROL:
        replica.start()
        cluster.run_admin("signer", "status", "--wait", "30s")
        replica.stop()
    select_binary("7df23c41")
    replica.start()
    select_binary("haltsafe")
    require_within(lambda: not replica.is_running() or is_serving(cluster, replica), 120, f"the exit or a status of {replica.name}")
    is_opened = replica.is_running()
    cluster.restart_replicas(replica)
    return is_opened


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
