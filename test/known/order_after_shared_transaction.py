"""With an external application and no fault, a client has a backlog at one node. Between its later transactions, a second client submits
its own, which it also sends to another node. CONTROL=1 sends that node unrelated ones instead."""
from harness.external import *

BACKLOG_COUNT, LATER_COUNT = 40, 20


def check_order():
    network = create_network({f"validator{index}": 10 for index in range(7)})
    origin, second = network.add_node("origin"), network.add_node("second")
    applications = {node: Application(node) for node in network.list_nodes()}
    network.start_chain()
    for node in (origin, second):
        require_within(lambda: submit_texts(node, f"first {time.time_ns()}") == [0], 120, f"the first acceptance at {node.name}")
    accepted = []

    def submit_writes(*indexes):
        codes = submit_texts(origin, *(f"write {index}" for index in indexes))
        accepted.extend(f"write {index}".encode() for index, code in zip(indexes, codes) if code == 0)

    def list_executed_indexes():
        return [accepted.index(text) for text in applications[origin].transactions if text in accepted]

    def count_overtaken_writes():
        return max((index - offset for offset, index in enumerate(list_executed_indexes())), default=0)

    submit_writes(*range(BACKLOG_COUNT))
    for index in range(BACKLOG_COUNT, BACKLOG_COUNT + LATER_COUNT):
        submit_texts(second, f"unrelated {index}" if IS_CONTROL else f"shared {index}")
        submit_texts(origin, f"shared {index}")
        submit_writes(index)
        time.sleep(0.2)
    # A block takes one transaction, so a slow host may not commit them all.
    wait_until(lambda: count_overtaken_writes() > 0 or len(list_executed_indexes()) == len(accepted), 60)
    if overtaken_count := count_overtaken_writes():
        return False, f"a write executed before {overtaken_count} earlier ones"
    return True, f"{len(list_executed_indexes())} of {len(accepted)} accepted writes have executed, all in order"


run_check(check_order)
