# Expected failure (race): the node has exited: .*block.max_bytes is 500000
"""An external application lowers block.max_bytes to 500,000, which CometBFT allows. CONTROL=1 sets 2 MiB."""
from harness.external import *

HEIGHT, MAX_BYTES = 10, 2 << 20 if IS_CONTROL else 500_000


class UpdatingApplication(Application):
    def answer_request(self, kind, request):
        response = super().answer_request(kind, request)
        return response | {4: {1: {1: MAX_BYTES}}} if kind == FINALIZE_BLOCK and request[5] == HEIGHT else response


def check_progress():
    network = create_network({"validator": 100})
    node = network.nodes["validator"]
    UpdatingApplication(node)
    node.start()
    require_within(lambda: node.get_height() > HEIGHT + 2 or not node.is_running(), 90, "the update's effect")
    if node.is_running():
        return True, "the chain continued"
    errors = [line for line in Path("validator.log").read_text().splitlines() if "block.max_bytes is" in line]
    if not errors:
        raise RuntimeError(f"the node exited with code {node.process.returncode} for another reason than the update")
    return False, f"the node has exited: {errors[-1]}"


run_check(check_progress, 150)
