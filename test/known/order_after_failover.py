"""A node with an external application crashes with a backlog, and its client continues at the holder, which has pending transactions of
its own. CONTROL=1 omits those."""
from harness.external import *

BACKLOG_COUNT, HOLDER_COUNT = 100, 10


def check_order():
    network = create_network({f"validator{index}": 10 for index in range(7)})
    origin, observer = network.add_node("origin"), network.nodes["validator0"]
    applications = {node: Application(node) for node in network.list_nodes()}
    network.start_chain()
    require_within(lambda: submit_texts(origin, "first") == [0], 60, "the first acceptance")
    holder_id = re.findall(r"holder\W+(\w+)", Path("origin.log").read_text())[-1]
    holder = next(node for node in network.list_nodes() if holder_id in node.address)
    if not IS_CONTROL:
        require_within(lambda: 0 in submit_texts(holder, *(f"own {index}" for index in range(HOLDER_COUNT))), 60, "the holder's acceptance")
    accepted_count = submit_texts(origin, *(f"backlog {index}".ljust(5000) for index in range(BACKLOG_COUNT))).count(0)
    origin.stop(signal.SIGKILL)
    require_within(lambda: any("took over" in path.read_text() for path in Path().glob("validator*.log")), 60, "the takeover")
    require_within(lambda: submit_texts(holder, "last") == [0], 120, "the last acceptance")
    executed = applications[observer].transactions
    require_within(lambda: b"last" in executed, 120, "the last commit")
    passed_count = accepted_count - sum(text.startswith(b"backlog") for text in executed[:executed.index(b"last")])
    return passed_count <= 0, f"the last transaction executed before {passed_count} earlier ones"


run_check(check_order)
