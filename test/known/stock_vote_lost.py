"""A prevote on a halted CometBFT chain is lost from the signer and its node. A truthful resume signs the slot again."""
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
    require_within(lambda: cluster.resume_chain(halted_height - 1).returncode == 0, 90, "a successful resume", 1)
    wait_until(lambda: slot in find_conflicts(node.proxy.votes + node.list_round_votes(public_key)), 90)
    conflicts = find_conflicts(node.proxy.votes + node.list_round_votes(public_key))
    print(cluster.get_status_text())
    if slot in conflicts:
        return False, f"the prevote of height {halted_height} has two signatures: {conflicts[slot]}"
    return True, "the prevote has one signature"


run_check(check_lost_vote)
