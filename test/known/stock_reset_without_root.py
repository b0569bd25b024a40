# Expected failure (race): [1-9]\d* slots were signed twice
"""A CometBFT chain is reset under its ID, and a replica returns from a backup that predates the first block it verified.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 restores a later backup, which gets no vote.
"""
from harness.stock import *

FORMER_HEIGHT = 20


def check_reset():
    cluster = Cluster("main", "a")
    other, node = Node("other", timeout_commit="300ms"), Node("node", is_recorded=True, timeout_commit="50ms")
    public_key = cluster.generate_key()
    run_program("haltsafe", "signer", "backup", "--home", "main/a", "--output", "a.backup")
    start_chain(cluster, public_key, other, node)
    other.wait_for_blocks(FORMER_HEIGHT)
    if IS_CONTROL:
        run_program("haltsafe", "signer", "backup", "--home", "main/a", "--output", "a.backup")
    cluster.kill_replicas("a")
    for stopped in other, node:
        stopped.stop()
        run_program("cometbft", "unsafe-reset-all", "--home", stopped.home)
    shutil.rmtree("main/a")
    run_program("haltsafe", "signer", "restore", "a.backup", "--home", "main/a")
    # The admin home has run no command since the first block, so it has no root either.
    cluster.start_replicas("a")
    cluster.run_admin("signer", "resume", "--chain-id", CHAIN_ID)
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: find_conflicts(node.proxy.votes) or other.get_height() > FORMER_HEIGHT + 10, 240, "the former height")
    conflicts = find_conflicts(node.proxy.votes)
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_reset)
