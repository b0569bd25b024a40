"""In a halt, two replicas start once without their logs, as when a volume is not mounted. They then start with the original logs,
and the key has signed nothing in between. CONTROL=1 omits the start without the logs.
"""
from harness.stock import *


def check_resumption():
    cluster, other, node = Cluster(), Node("other"), Node("node", is_recorded=True)
    public_key = cluster.generate_key()
    write_genesis([other, node], {other.file_key: 60, public_key: 40})
    cluster.attach_node(node)
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: other.is_key_signing(public_key), 60, "the first signatures")
    cluster.kill_replicas("abw")

    def is_halted():
        height = other.get_height()
        return not wait_until(lambda: other.get_height() != height, 3)

    require_within(is_halted, 30, "the halt")
    halted_height = other.get_height()
    for replica in "ab":
        os.rename(f"main/{replica}/data", f"original-{replica}")
    if not IS_CONTROL:
        last_slot = max(vote["slot"] for vote in node.proxy.votes)
        cluster.start_replicas("abw")
        require_within(lambda: "no majority of the logs is complete" in cluster.resume_chain(halted_height).stderr, 40, "the refusal")
        cluster.kill_replicas("abw")
        for replica in "ab":
            shutil.rmtree(f"main/{replica}/data")
        if any(vote["slot"] > last_slot for vote in node.proxy.votes):
            raise RuntimeError("the key has signed without its logs")
    for replica in "ab":
        os.rename(f"original-{replica}", f"main/{replica}/data")
    cluster.start_replicas("abw")

    def is_resumed():
        cluster.resume_chain(halted_height)
        return wait_until(lambda: other.get_height() > halted_height + 2, 10)

    if wait_until(is_resumed, 30):
        return True, f"the chain resumed after block {halted_height}"
    return False, f"the chain stays at block {halted_height} with the original logs"


run_check(check_resumption, 150)
