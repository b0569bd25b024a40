"""A bit flips in the newest segment, and the node starts once without a peer. Its export omits a confirmed transfer."""
from harness.native import *


def check_export():
    clusters = [Cluster("main", ["first"], 1), Cluster("other", ["second"], 1)]
    network = Network(clusters, {"first": 10, "second": 10}, parameters={"block_interval_ms": 300})
    network.start_chain(height=8)
    node, recipient = network.nodes["first"], create_account("recipient")
    app_hash = bytes.fromhex(node.query_rpc("block?height=6")["block"]["header"]["app_hash"])
    network.start_chain(height=network.send_transaction("transfer", recipient, 500)["height"] + 2)
    stop_services(network.list_nodes(), signal.SIGTERM)
    if not IS_CONTROL:
        path = max(Path("first/data/blocks").glob("*.log"))
        content = bytearray(path.read_bytes())
        content[content.index(app_hash)] ^= 1
        path.write_bytes(content)
    node.start()
    require_within(lambda: node.get_height() > 0, 60, "the node's restart")
    time.sleep(8)
    node.stop(signal.SIGTERM)
    result = run_haltsafe("genesis", "export", "next.json", "--home", "first", "--chain-id", "test-2", check=False)
    if result.returncode:
        return True, f"the export was refused: {result.stderr!r}"
    has_transfer = recipient in Path("next.json").read_text()
    return has_transfer, f"the export {'has' if has_transfer else 'omits'} the transfer"


run_check(check_export)
