"""PrepareProposal takes 11 s at each of 46 validators. CONTROL=1 sets 4 s."""
from harness.external import *


class SlowApplication(Application):
    first_slow_height = float("inf")

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and request[5] >= self.first_slow_height:
            time.sleep(4 if IS_CONTROL else 11)
        return super().answer_request(kind, request)


def check_commit():
    powers = {f"validator{index}": 10 for index in range(46)}
    network = Network([Cluster("main", list(powers), 1)], powers)
    for node in network.list_nodes():
        SlowApplication(node)
    network.start_chain(12)
    SlowApplication.first_slow_height = node.get_height() + 3
    # A timeout that grew by 2 s a round would suffice after about 70 s.
    has_committed = wait_until(lambda: node.get_height() >= SlowApplication.first_slow_height, 100)
    return has_committed, "the block committed" if has_committed else "no block within 100 s"


run_check(check_commit)
