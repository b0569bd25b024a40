"""A node with an external application crashes with a backlog, and then accepts one more transaction. CONTROL=1 stops it in order."""
from harness.external import *

BACKLOG_COUNT = 100


def check_order():
    network = create_network({f"validator{index}": 10 for index in range(7)})
    origin, observer = network.add_node("origin"), network.nodes["validator0"]
    applications = {node: Application(node) for node in network.list_nodes()}
    network.start_chain()
    backlog = [str(index).ljust(5000) for index in range(BACKLOG_COUNT)]
    require_within(lambda: submit_texts(origin, "first") == [0], 60, "the first acceptance")
    accepted_count = 1 + submit_texts(origin, *backlog).count(0)
    origin.stop(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    origin.start()
    require_within(lambda: submit_texts(origin, "last") == [0], 120, "the last acceptance")
    executed = applications[observer].transactions
    require_within(lambda: b"last" in executed, 120, "the last commit")
    passed_count = accepted_count - executed.index(b"last")
    return passed_count <= 0, f"the last transaction executed before {passed_count} earlier ones"


run_check(check_order)
