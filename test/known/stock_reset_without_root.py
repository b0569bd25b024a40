# Expected failure (race): [1-9]\d* slots were signed twice
"""A CometBFT chain is reset under its ID, and a key that has signed for it is imported with --no-history.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 imports the state file, and gets no such vote.
"""
from harness.stock import *

FORMER_HEIGHT = 20


def check_reset():
    cluster = Cluster("main", "a")
    other, node = Node("other", timeout_commit="300ms"), Node("node", is_recorded=True, timeout_commit="50ms")
    public_key = cluster.generate_key()
    start_chain(cluster, public_key, other, node)
    other.wait_for_blocks(FORMER_HEIGHT)
    file_flags = ["--format", "cometbft", "--key-file", "key.json"]
    cluster.run_admin("key", "export", "validator", *file_flags, "--state-file", "state.json")
    cluster.kill_replicas("a")
    for stopped in other, node:
        stopped.stop()
        run_program("cometbft", "unsafe-reset-all", "--home", stopped.home)
    target = Cluster("target", "a")
    target.run_admin("key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", *file_flags,
                     *(["--state-file", "state.json"] if IS_CONTROL else ["--no-history"]))
    target.attach_node(node)
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: find_conflicts(node.proxy.votes) or other.get_height() > FORMER_HEIGHT + 10, 240, "the former height")
    conflicts = find_conflicts(node.proxy.votes)
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_reset)
