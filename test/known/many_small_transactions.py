# Expected failure (race): the chain is at height \d+, and ProcessProposal has rejected [1-9]\d* blocks
"""PrepareProposal returns 12,000 transactions of 8 bytes and then a summary, a tenth of max_tx_bytes in all. ProcessProposal
rejects a block without the summary. CONTROL=1 returns 1,000 and the summary.
"""
from harness.external import *

HEIGHT, SUMMARY = 8, b"summary"
TRANSACTION_COUNT = 1000 if IS_CONTROL else 12_000
ACCEPT, REJECT = 1, 2


class SummarizingApplication(Application):
    rejection_count = 0

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and request[5] == HEIGHT:
            return {1: [index.to_bytes(8, "big") for index in range(TRANSACTION_COUNT)] + [SUMMARY]}
        if kind == PROCESS_PROPOSAL and 1 in request:
            is_valid = request.list_values(1)[-1] == SUMMARY
            self.rejection_count += not is_valid
            return {1: ACCEPT if is_valid else REJECT}
        return super().answer_request(kind, request)


def check_progress():
    powers = {"first": 100, "second": 100}
    network = Network([Cluster("main", list(powers), 1)], powers, parameters={"block_interval_ms": 200, "max_block_bytes": 1 << 20})
    applications = [SummarizingApplication(node) for node in network.list_nodes()]
    network.start_chain(3)

    def count_rejections():
        return max(application.rejection_count for application in applications)

    require_within(lambda: network.get_height() > HEIGHT or count_rejections() >= 4, 90, f"block {HEIGHT} or four rejections")
    return network.get_height() > HEIGHT, f"the chain is at height {network.get_height()}, and ProcessProposal has rejected {count_rejections()} blocks"


run_check(check_progress, 150)
