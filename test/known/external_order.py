"""With an external application and a backlog, one client's transactions commit out of order. CONTROL=1 builds no backlog."""
import harness.external
from harness.external import *

TRANSACTION_COUNT = 120


def decode_first_transaction(content):
    """Keep the first transaction of a proposal, where decode_protobuf keeps the last."""
    fields = decode_protobuf(content)
    if isinstance(fields.get(2), bytes) and fields[2].startswith(b"write"):
        fields[2] = re.search(rb"write\d{3}", content)[0]
    return fields


def check_order():
    harness.external.decode_protobuf = decode_first_transaction
    network = create_network({f"validator{index}": 10 for index in range(4)})
    follower = network.add_node("follower")
    applications = [Application(node) for node in network.nodes.values()]
    network.start_chain()
    transactions = [base64.b64encode(b"write%03d" % index).decode() for index in range(TRANSACTION_COUNT)]
    for index, transaction in enumerate(transactions):
        require_within(lambda: follower.call_rpc("broadcast_tx_batch", txs=[transaction]).get("result", {}).get("codes") == [0], 60, "the acceptance")
        time.sleep(0.05)
        if IS_CONTROL:
            require_within(lambda: len(applications[0].transaction_heights) > index, 30, "the commit")
    require_within(lambda: len(applications[-1].transaction_heights) == TRANSACTION_COUNT, 180, "the commits")
    network.wait_for_blocks(3, 30)
    heights = [int(follower.call_rpc("tx_status", tx=transaction)["result"]["height"]) for transaction in transactions]
    inversion_count = sum(first > second for first, second in zip(heights, heights[1:]))
    return inversion_count == 0, f"{inversion_count} transactions committed after their successors"


run_check(check_order)
