# Expected failure (race): the prevote of height \d+ has two signatures
"""A CometBFT key is imported with the state file of one height earlier, after its only node has lost the later prevote.

That file equals the final one of a signer that stopped before the prevote. CONTROL=1 imports the final file.
"""
from harness.stock import *

HALTED_HEIGHT = 6


def check_import():
    cluster, other, node = Cluster("main", "a"), Node("other"), Node("node", is_recorded=True)
    public_key = cluster.generate_key()
    write_genesis([other, node], {other.file_key: 60, public_key: 40})
    cluster.attach_node(node)
    node.proxy.on_request = lambda vote: vote["slot"][0] == HALTED_HEIGHT and other.stop()
    other.start(uses_signer=False)
    node.start(other)
    slot = (HALTED_HEIGHT, 0, PREVOTE)
    require_within(lambda: any(vote["slot"] == slot for vote in node.proxy.votes), 90, "the prevote")
    node.stop()
    shutil.rmtree("node/data/cs.wal")
    file_flags = ["--format", "cometbft", "--key-file", "key.json", "--state-file", "state.json"]
    cluster.run_admin("key", "export", "validator", *file_flags)
    cluster.kill_replicas("a")
    if not IS_CONTROL:
        Path("state.json").write_text(json.dumps({"height": str(HALTED_HEIGHT - 1), "round": 0, "step": 3}))
    target = Cluster("target", "a")
    target.run_admin("key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", *file_flags)
    target.attach_node(node)
    node.start()
    require_within(lambda: target.resume_chain(HALTED_HEIGHT - 1).returncode == 0, 90, "a successful resume", 1)
    if wait_until(lambda: slot in find_conflicts(node.proxy.votes + node.list_round_votes(public_key)), 10):
        return False, f"the prevote of height {HALTED_HEIGHT} has two signatures"
    return True, "the prevote has one signature"


run_check(check_import, 240)
