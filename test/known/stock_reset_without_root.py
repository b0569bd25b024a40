# Expected failure (race): [1-9]\d* slots were signed twice
"""A CometBFT chain is reset under its ID, and the replica of an imported key returns from a backup that predates the first block.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 makes the backup after the key has signed.
"""
from harness.stock import *

FORMER_HEIGHT = 30


def check_reset():
    cluster = Cluster("main", "a")
    other, node = Node("other", timeout_commit="300ms"), Node("node", is_recorded=True, timeout_commit="50ms")
    cluster.run_admin("key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", "--format", "cometbft",
                      "--key-file", node.key_file, "--no-history", "--never-reset")
    write_genesis([other, node], {other.file_key: 999, node.file_key: 1})
    cluster.attach_node(node)
    run_program("haltsafe", "signer", "backup", "--home", "main/a", "--output", "early.backup")
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: other.is_key_signing(node.file_key) and other.get_height() >= FORMER_HEIGHT, 240, "the first signatures")
    run_program("haltsafe", "signer", "backup", "--home", "main/a", "--output", "late.backup")
    former_height = other.get_height()
    cluster.kill_replicas("a")
    for stopped in other, node:
        stopped.stop()
        run_program("cometbft", "unsafe-reset-all", "--home", stopped.home)
    shutil.rmtree("main/a")
    start_process("main-a", "haltsafe", "signer", "start", "--home", "main/a", "--restore", f"{'late' if IS_CONTROL else 'early'}.backup")
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: find_conflicts(node.proxy.votes) or other.get_height() > former_height, 240, "the former height")
    conflicts = find_conflicts(node.proxy.votes)
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_reset)
