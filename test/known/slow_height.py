# Expected failure: a halt was reported after \d+ s, and the chain continued
"""Every validator's application takes 20 s for one block, and nothing fails."""
from harness.external import *

SLOW_HEIGHT = 40


class SlowApplication(Application):
    def answer_request(self, kind, request):
        if kind == FINALIZE_BLOCK and request[5] == SLOW_HEIGHT:
            time.sleep(20)
        return super().answer_request(kind, request)


def check_slow_height():
    network = create_network({"first": 10, "second": 10})
    for node in network.list_nodes():
        (Application if IS_CONTROL else SlowApplication)(node)
    network.start_chain(height=SLOW_HEIGHT - 1)
    reports = []

    def record_status():
        liveness = network.nodes["first"].query_rpc("status")["liveness"]
        if liveness["halted"]:
            reports.append(liveness["seconds_since_commit"])
        return int(liveness["height"]) > SLOW_HEIGHT

    require_within(record_status, 90, "the block after the slow one")
    if reports:
        return False, f"a halt was reported after {reports[0]:.0f} s, and the chain continued by itself"
    return True, "no halt was reported"


run_check(check_slow_height)
