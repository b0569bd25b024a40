"""PrepareProposal fills blocks of 16 MiB, and four validators are behind one sentry. CONTROL=1 connects them directly."""
from harness.external import *
from harness.sentry import SentryNetwork

FIRST_HEIGHT, BLOCK_COUNT, MAX_BLOCK_TIME_S = 3, 3, 14
MAX_BLOCK_BYTES, TRANSACTION_BYTES = 16 << 20, 500_000


class PaddingApplication(Application):
    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and request[5] >= FIRST_HEIGHT:
            return {1: [os.urandom(TRANSACTION_BYTES) for _ in range(request[1] // (TRANSACTION_BYTES + 4))]}
        return super().answer_request(kind, request)


def check_block_times():
    powers = {f"validator-{index}": 10 for index in range(4)}
    network_type = Network if IS_CONTROL else SentryNetwork
    network = network_type([Cluster("main", list(powers), 1)], powers, parameters={"max_block_bytes": MAX_BLOCK_BYTES})
    for node in network.list_nodes():
        PaddingApplication(node)
    network.start_chain(FIRST_HEIGHT - 1, 60)
    for height in range(FIRST_HEIGHT, FIRST_HEIGHT + BLOCK_COUNT):
        if not wait_until(lambda: network.get_height() >= height, MAX_BLOCK_TIME_S):
            return False, f"block {height} took over {MAX_BLOCK_TIME_S} s"
    return True, f"each block took under {MAX_BLOCK_TIME_S} s"


run_check(check_block_times, 150)
