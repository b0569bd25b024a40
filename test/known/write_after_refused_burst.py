"""With an external application on a busy chain, a node accepts a burst that the validators' CheckTx refuses.
It then accepts valid writes. CONTROL=1 omits the burst."""
from harness.external import *

CHECK_TX, TRANSACTION_BYTES, BURST_COUNT = 8, 50_000, 20


class StrictApplication(Application):
    def answer_request(self, kind, request):
        return {1: 1} if kind == CHECK_TX and request[1].startswith(b"low fee") else super().answer_request(kind, request)


def check_delay():
    network = create_network({f"validator{index}": 10 for index in range(12)})
    for node in network.list_nodes():
        StrictApplication(node)
    origin = network.add_node("origin")
    application = Application(origin)
    network.start_chain()
    require_within(lambda: submit_texts(origin, f"first {time.time_ns()}") == [0], 120, "the first acceptance")
    if not IS_CONTROL:
        submit_texts(origin, *(f"low fee {index}".ljust(TRANSACTION_BYTES) for index in range(BURST_COUNT)))
    accepted, burst_height = set(), application.height
    for block_count in range(1, 62, 2):
        require_within(lambda: application.height >= burst_height + block_count, 120, f"block {block_count} after the burst", 0.02)
        if 5 <= block_count < 30 and submit_texts(origin, f"write {block_count}") == [0]:
            accepted.add(f"write {block_count}".encode())
        submit_texts(network.nodes["validator0"], f"load {block_count}".ljust(TRANSACTION_BYTES))
    pending_count = len(accepted - set(application.transactions))
    return bool(accepted) and pending_count == 0, f"{pending_count} of {len(accepted)} accepted valid writes are uncommitted after 30 blocks"


run_check(check_delay)
