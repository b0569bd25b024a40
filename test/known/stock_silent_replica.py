"""Replica b is paused for 5 s, and the witness restarts before b returns. Only one replica has restarted, so the lease must continue.

CONTROL=1 restarts the witness 3 s after b has returned.
"""
from harness.stock import *


def check_resumption():
    cluster = Cluster()
    public_key = cluster.generate_key()
    other, primary, standby = Node("other"), Node("primary", True), Node("standby", True)
    write_genesis([other, primary, standby], {other.file_key: 60, public_key: 40})
    cluster.attach_node(primary, "a")
    cluster.attach_node(standby, "b")
    other.start(uses_signer=False)
    primary.start(other)
    other.wait_for_blocks(2)
    standby.start(other, primary)
    require_within(lambda: len(standby.proxy.votes) > 8, 60, "the standby's votes")
    cluster.replicas["b"].send_signal(signal.SIGSTOP)
    time.sleep(5)
    if IS_CONTROL:
        cluster.replicas["b"].send_signal(signal.SIGCONT)
        time.sleep(3)
    cluster.kill_replicas("w")
    cluster.replicas["b"].send_signal(signal.SIGCONT)
    cluster.start_replicas("w")
    height = other.get_height()
    if wait_until(lambda: other.get_height() >= height + 3, 45):
        return True, "the chain went on"
    print_log(cluster.get_status_text())
    print_log("resume exit code:", cluster.resume_chain(other.get_height()).returncode)
    print_log("resumes after the command:", wait_until(lambda: other.get_height() >= height + 3, 30))
    return False, f"no progress within 45 s at height {height}, with all replicas running"


run_check(check_resumption)
