# Expected failure (race): the chain stayed halted until the application was emptied
"""A needed validator's signer crashes between its precommit and its vote extension. In the halt, the operator deletes the node's
data/, and restarts node and signer. The remedy in the node's status must end the halt. CONTROL=1 keeps data/.
"""
from harness.extensions import *


class ExtensionApplication(ExtendingApplication):
    """Requires the extensions of all three validators."""

    def wait_before_crash(self, height):
        time.sleep(0.7)

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL:
            votes = [Request(vote) for vote in Request(request.get(3, b"")).list_values(2)]
            return {1: b"%d has %d extensions" % (request[5], sum(4 in vote for vote in votes))}
        if kind == PROCESS_PROPOSAL:
            return {1: REJECT if request[5] > ENABLE_HEIGHT and not request[1].endswith(b" 3 extensions") else ACCEPT}
        return super().answer_request(kind, request)


def check_resumption():
    clusters = [Cluster(name, [name], 1) for name in "abc"]
    network = Network(clusters, dict.fromkeys("abc", 10), parameters={"block_interval_ms": 300})
    node, signer = network.nodes["c"], clusters[2].replicas[0]
    applications = {name: ExtensionApplication(other) for name, other in network.nodes.items()}
    network.start_chain(12, 60)
    applications["c"].failing_signer = signer
    require_within(lambda: not signer.is_running(), 30, "the signer's crash")
    time.sleep(4)
    node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree("c/data")
    height = applications["a"].height
    start_services([signer, node])

    def has_resumed():
        return applications["a"].height > height + 1

    if wait_until(has_resumed, 25):
        return True, "the chain resumed"
    if not wait_until(lambda: "empty the data of both" in network.nodes["a"].get_status_text(), 30):
        return False, "the chain stayed halted, and the status names no remedy"
    node.stop(signal.SIGTERM)
    shutil.rmtree("c/data")
    applications["c"].height = 0
    node.start()
    if not wait_until(has_resumed, 90):
        return False, "the remedy did not end the halt"
    return False, "the chain stayed halted until the application was emptied"


run_check(check_resumption, 260)
