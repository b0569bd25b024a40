# Expected failure (race): the chain stayed halted until the application was emptied
"""Validators hold 40, 30 and 30. The third node is down for a few seconds. The first then stops in order on the live chain, and loses
its data/. Both start again. CONTROL=1 keeps data/.
"""
from harness.external import *


class RetainingApplication(Application):
    def answer_request(self, kind, request):
        response = super().answer_request(kind, request)
        return {} if kind == COMMIT else response


def check_resumption():
    network = create_network({"a": 40, "b": 30, "c": 30})
    emptied, _, lagging = nodes = network.list_nodes()
    applications = [RetainingApplication(node) for node in nodes]
    network.start_chain(10, 60)
    lagging.stop(signal.SIGTERM)
    network.wait_for_blocks(5, 30)
    emptied.stop(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree("a/data")
    time.sleep(3)
    height = applications[0].height
    if applications[1].height != height:
        raise RuntimeError(f"the heights of a and b are {height} and {applications[1].height}, expected equal ones")
    start_services(nodes)
    if wait_until(lambda: applications[0].height > height + 3, 30):
        return True, "the chain resumed"
    print_log(*(node.get_status_text() for node in nodes))
    emptied.stop(signal.SIGTERM)
    shutil.rmtree("a/data")
    applications[0].height = 0
    emptied.start()
    if not wait_until(lambda: applications[0].height > height + 3, 60):
        return False, "the remedy did not end the halt"
    return False, "the chain stayed halted until the application was emptied"


run_check(check_resumption, 220)
