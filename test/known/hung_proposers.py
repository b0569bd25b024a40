# Expected failure (race): a block took \d+ s
"""PrepareProposal hangs at 13 of 40 equal validators with consecutive turns. CONTROL=1 kills their nodes instead."""
from harness.external import *

VALIDATOR_COUNT, HUNG_COUNT = 40, 13


class HangingApplication(Application):
    should_hang = False

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and self.should_hang:
            threading.Event().wait()
        return super().answer_request(kind, request)


def check_commits():
    powers = {f"validator{index}": 10 for index in range(VALIDATOR_COUNT)}
    network = Network([Cluster("main", list(powers), 1)], powers)
    nodes = sorted(network.list_nodes(), key=lambda node: network.get_address(node.name))
    applications = {node: HangingApplication(node) for node in nodes}
    network.start_chain(12)
    header = nodes[0].query_rpc("commit")["signed_header"]["header"]
    first_index = [network.get_address(node.name) for node in nodes].index(header["proposer_address"]) + 4
    *hung_nodes, observer = (nodes[(first_index + offset) % VALIDATOR_COUNT] for offset in range(HUNG_COUNT + 1))
    for node in hung_nodes:
        applications[node].should_hang = True
    if IS_CONTROL:
        stop_services(hung_nodes)
    longest_s = 0
    for height in range(int(header["height"]) + 1, int(header["height"]) + 5):
        start_time = time.monotonic()
        require_within(lambda: observer.get_height() >= height, 120, f"height {height}")
        longest_s = max(longest_s, time.monotonic() - start_time)
        if longest_s >= 30:
            break
    return longest_s < 30, f"a block took {longest_s:.0f} s"


run_check(check_commits)
