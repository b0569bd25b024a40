"""A key with 50% precommits, and its signer stops, while its node is also connected to a cluster that may not sign.

MODE=prepared runs only `key migrate --prepare`; MODE=migrated completes the migration. SIGNAL is SIGKILL or SIGSTOP.
CONTROL=1 omits the migration."""
from harness.native import *

PRECOMMIT_DELAY_S = float(os.environ.get("PRECOMMIT_DELAY_S", 20))


def check_late_commit():
    source, other, target = Cluster("main", ["silent"], 1), Cluster("other", ["late"], 1), Cluster("next", [], 1, "main")
    network = Network([source, other], {"silent": 50, "late": 50})
    silent, late, active_cluster = network.nodes["silent"], network.nodes["late"], source
    network.start_chain()
    if not IS_CONTROL:
        source.run_admin("key", "migrate", "--to", target.admin_home, "--prepare", "--credentials", ".")
        network.wait_for_blocks(8, 30)
        if os.environ.get("MODE", "prepared") == "migrated":
            print_log(source.run_admin("key", "migrate", "silent", "--to", target.admin_home).stdout)
            active_cluster = target
    if not network.wait_for_blocks(8, 30):
        raise RuntimeError("the chain committed fewer than 8 blocks in 30 s")

    def is_last_proposer(key_name):
        return silent.query_rpc("block")["block"]["header"]["proposer_address"] == network.get_address(key_name)

    # Only one node runs at a time, so that only "silent" sees the polka.
    for key_name in ("late", "silent"):
        require_within(lambda: is_last_proposer(key_name), 20, f"a block of {key_name}", 0.02)
    time.sleep(0.2)
    late_height = silent.get_height() + 1
    silent.send_signal(signal.SIGSTOP)
    time.sleep(1)
    late.send_signal(signal.SIGSTOP)
    silent.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    active_cluster.replicas[0].send_signal(getattr(signal, os.environ.get("SIGNAL", "SIGKILL")))
    outage_time = time.monotonic()
    time.sleep(PRECOMMIT_DELAY_S)
    if silent.get_height() >= late_height:
        raise RuntimeError(f"block {late_height} committed before the second node continued")
    late.send_signal(signal.SIGCONT)
    is_applied = wait_until(lambda: network.get_height() >= late_height, 12, 0.05)
    elapsed_s = time.monotonic() - outage_time
    if is_applied:
        return False, f"block {late_height} was applied {elapsed_s:.1f} s into the signer's outage"
    return True, f"no block was applied in the outage; deferred: {'deferring a commit' in Path('late.log').read_text()}"


run_check(check_late_commit)
