# Expected failure: the later transaction executed first
"""A node with an external application accepts a transaction in a halt. Every node then crashes, that one loses its log of
transactions, and its holder returns last. CONTROL=1 keeps the log."""
import hashlib

from harness.external import *


def find_position(node, transaction):
    result = node.call_rpc("tx", hash=base64.b64encode(hashlib.sha256(transaction).digest()).decode()).get("result")
    return result and (int(result["height"]), result["index"])


def has_backup(node):
    return any(b"earlier" in path.read_bytes() for path in Path(node.home, "data/stream-backups").glob("*"))


def check_order():
    network = create_network({f"validator{index}": 10 for index in range(4)})
    validators, origin = network.list_nodes(), network.add_node("origin")
    for node in network.list_nodes():
        Application(node)
    network.start_chain()
    require_within(lambda: submit_texts(origin, "probe") == [0], 60, "the first acceptance")
    stop_services(validators[2:])
    time.sleep(1)
    require_within(lambda: submit_texts(origin, "earlier") == [0], 30, "the acceptance in the halt")
    stop_services([*validators[:2], origin])
    holder, = filter(has_backup, validators)
    if not IS_CONTROL:
        shutil.rmtree("origin/data/stream")
    start_services([node for node in network.list_nodes() if node is not holder])
    require_within(lambda: submit_texts(origin, "later") == [0], 60, "the last acceptance")
    holder.start()
    require_within(lambda: find_position(origin, b"earlier") and find_position(origin, b"later"), 60, "both commits")
    is_ordered = find_position(origin, b"earlier") < find_position(origin, b"later")
    return is_ordered, f"the {'earlier' if is_ordered else 'later'} transaction executed first"


run_check(check_order)
