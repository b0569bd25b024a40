# Expected failure (race): votes with two timestamps: 
"""The first election vote and the claim of a copy on 2c8fdea sign one precommit with two timestamps.

CONTROL=1 runs both copies on this version.
"""
from harness.stock import *


def check_claims():
    first, key_owner = Node("first", timeout_commit="500ms"), Node("key")
    nodes = [Node(name, is_recorded=True, timeout_commit="500ms") for name in ("current-node", "former-node")]
    slow = Node("slow", timeout_commit="500ms", flush_throttle_timeout="150ms")
    write_genesis([first, slow, *nodes], {first.file_key: 6400, slow.file_key: 3600, key_owner.file_key: 1})
    for name, node in zip(("current", "former"), nodes):
        cluster = Cluster(name, "a", "2c8fdea" if name == "former" and not IS_CONTROL else "haltsafe")
        cluster.run_admin("key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", "--format", "cometbft",
                          "--key-file", key_owner.key_file, "--no-history", *["--never-reset"] * (cluster.binary == "haltsafe"))
        cluster.attach_node(node)
    first.start(uses_signer=False)
    for node in nodes:
        node.start(first)
    slow.start(first, *nodes, uses_signer=False)
    first.wait_for_blocks(17, 180)
    conflicts = find_conflicts(nodes[0].proxy.votes + nodes[1].proxy.votes)
    if any(len({block for block, _ in messages}) > 1 for messages in conflicts.values()):
        return False, f"double votes: {conflicts}, expected none"
    return not conflicts, f"votes with two timestamps: {conflicts}, expected none"


run_check(check_claims)
