"""Two applications reject each other's proposals for ten rounds, by which those repeat, and then accept all. The chain must
resume. CONTROL=1 rejects one proposal.
"""
from harness.external import *

HEIGHT, REJECT, REJECTION_COUNT = 6, 2, 1 if IS_CONTROL else 10


class RejectingApplication(Application):
    proposal_count = 0

    def answer_request(self, kind, request):
        own_transaction = b"%d" % self.server_address[1]
        if kind == PREPARE_PROPOSAL and request[5] == HEIGHT:
            RejectingApplication.proposal_count += 1
            return {1: own_transaction}
        if kind == PROCESS_PROPOSAL and request.get(1) not in (None, own_transaction) and self.proposal_count <= REJECTION_COUNT:
            return {1: REJECT}
        return super().answer_request(kind, request)


def check_resumption():
    network = create_network({"first": 100, "second": 100})
    for node in network.list_nodes():
        RejectingApplication(node)
    network.start_chain(3, 60)
    require_within(lambda: RejectingApplication.proposal_count > REJECTION_COUNT, 90, f"{REJECTION_COUNT} rejected rounds")
    has_resumed = wait_until(lambda: network.get_height() > HEIGHT, 60)
    return bool(has_resumed), f"the chain is at height {network.get_height()} after {RejectingApplication.proposal_count} proposals"


run_check(check_resumption, 240)
