"""An external application lowers block.max_bytes to 20,000, which CometBFT allows. Transactions must keep committing,
in blocks within that limit, and one that can never fit must be refused. CONTROL=1 sets 2 MiB.
"""
from harness.external import *

HEIGHT, MAX_BYTES = 10, 2 << 20 if IS_CONTROL else 20_000
TRANSACTION_COUNT, TRANSACTION_BYTES = 12, 4000


class UpdatingApplication(Application):
    block_sizes = []

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL:
            return {1: request.list_values(2)}
        response = super().answer_request(kind, request)
        if kind != FINALIZE_BLOCK:
            return response
        self.block_sizes.append(sum(map(len, request.list_values(1))))
        update = {1: {1: MAX_BYTES, 2: 1000}, 2: {1: 1000, 2: {1: 3600}, 3: 10_000}}
        return response | {4: update} if request[5] == HEIGHT else response


def check_progress():
    network = create_network({"validator": 100})
    node = network.nodes["validator"]
    application = UpdatingApplication(node)
    node.start()
    require_within(lambda: node.get_height() > HEIGHT + 2 or not node.is_running(), 90, "the update's effect")
    if not node.is_running():
        return False, f"the node has exited: {Path('validator.log').read_text().splitlines()[-1]}"
    if not IS_CONTROL and submit_texts(node, "x" * (MAX_BYTES + 1)) == [0]:
        return False, "the node accepted a transaction that exceeds block.max_bytes"
    for index in range(TRANSACTION_COUNT):
        text = f"{index:0{TRANSACTION_BYTES}}"
        require_within(lambda: submit_texts(node, text) == [0], 30, f"the acceptance of transaction {index}")
    require_within(lambda: sum(application.block_sizes) >= TRANSACTION_COUNT * TRANSACTION_BYTES, 60, "all commits")
    return max(application.block_sizes) <= MAX_BYTES, f"the largest block has {max(application.block_sizes)} bytes"


run_check(check_progress, 150)
