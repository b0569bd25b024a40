# Expected failure (race): the last transaction executed before \d+ earlier
"""A node with an external application crashes with a backlog, and its client continues at another node.
CONTROL=1 sends the backlog there first."""
from harness.external import *

BACKLOG_COUNT = 100


def check_order():
    network = create_network({f"validator{index}": 10 for index in range(7)})
    origin, second, observer = network.add_node("origin"), network.add_node("second"), network.nodes["validator0"]
    applications = {node: Application(node) for node in network.list_nodes()}
    network.start_chain()
    require_within(lambda: submit_texts(origin, "first") == [0], 60, "the first acceptance")
    backlog = [f"backlog {index}".ljust(5000) for index in range(BACKLOG_COUNT)]
    accepted_count = submit_texts(origin, *backlog).count(0)
    origin.stop(signal.SIGKILL)
    if IS_CONTROL:
        require_within(lambda: 0 in submit_texts(second, *backlog), 120, "the second acceptance of the backlog")
    require_within(lambda: submit_texts(second, "last") == [0], 120, "the last acceptance")
    executed = applications[observer].transactions
    require_within(lambda: b"last" in executed, 120, "the last commit")
    passed_count = accepted_count - sum(text.startswith(b"backlog") for text in executed[:executed.index(b"last")])
    return passed_count <= 0, f"the last transaction executed before {passed_count} earlier ones"


run_check(check_order)
