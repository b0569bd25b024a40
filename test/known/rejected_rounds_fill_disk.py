"""PrepareProposal returns 500 kB in each round, and two validators reject 24 of each other's blocks. The stores must stop
growing, and the chain must continue once the rejections end. CONTROL=1 rejects one block.
"""
from harness.external import *

HEIGHT, BLOCK_BYTES, REJECTION_COUNT = 8, 500_000, 1 if IS_CONTROL else 24
MAX_STORED_BLOCKS = 12
REJECT = 2


class RejectingApplication(Application):
    own_transaction, rejected = None, []

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and request[5] == HEIGHT:
            self.own_transaction = os.urandom(BLOCK_BYTES)
            return {1: self.own_transaction}
        if kind == PROCESS_PROPOSAL and request.get(1) not in (None, self.own_transaction) and len(self.rejected) < REJECTION_COUNT:
            self.rejected.append(request[4])
            return {1: REJECT}
        return super().answer_request(kind, request)


def check_store_size():
    powers = {"first": 100, "second": 100}
    network = create_network(powers)
    for node in network.list_nodes():
        RejectingApplication(node)
    network.start_chain(3)
    require_within(lambda: len(RejectingApplication.rejected) >= REJECTION_COUNT, 120, f"{REJECTION_COUNT} rejections")
    if not wait_until(lambda: network.get_height() > HEIGHT + 2, 60):
        return False, f"the chain stays at height {network.get_height()} after the rejections"
    size = max(sum(path.stat().st_size for path in Path(node.home, "data/blocks").iterdir()) for node in network.list_nodes())
    return size < MAX_STORED_BLOCKS * BLOCK_BYTES, f"the largest store has {size} bytes after {REJECTION_COUNT} rejections"


run_check(check_store_size, 240)
