"""A prevote on a halted CometBFT chain is lost from the signer and its node. A truthful resume must not sign the slot again."""
from harness.stock import *


def check_lost_vote():
    cluster, other, node = Cluster("main", "a"), Node("other"), Node("node", is_recorded=True)
    public_key = cluster.generate_key()
    write_genesis([other, node], {other.file_key: 60, public_key: 40})
    cluster.attach_node(node)
    halted_height = 6

    def halt_chain(vote):
        if vote["slot"][0] == halted_height:
            other.stop()

    node.proxy.on_request = halt_chain
    other.start(uses_signer=False)
    node.start(other)
    slot = (halted_height, 0, PREVOTE)
    require_within(lambda: any(vote["slot"] == slot for vote in node.proxy.votes), 90, "the prevote")
    time.sleep(2)
    node.stop()
    cluster.kill_replicas("a")
    shutil.rmtree("node/data/cs.wal")
    if not IS_CONTROL:
        shutil.rmtree("main/a/data")
    cluster.start_replicas("a")
    node.start()

    def is_resume_decided():
        result = cluster.resume_chain(halted_height - 1)
        return result.returncode == 0 or "no majority of the logs is complete" in result.stderr

    require_within(is_resume_decided, 90, "an answer to the resume", 1)
    if not IS_CONTROL and cluster.resume_chain(halted_height - 1).returncode == 0:
        return False, "the resume was granted without a log"
    wait_until(lambda: slot in find_conflicts(node.proxy.votes), 5)
    conflicts = find_conflicts(node.proxy.votes)
    print(cluster.get_status_text())
    if slot in conflicts:
        return False, f"the prevote of height {halted_height} has two signatures: {conflicts[slot]}"
    return True, "the prevote has one signature"


run_check(check_lost_vote)
