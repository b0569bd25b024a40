# Expected failure (race): no block within 30 s of the refused prevote
"""The key's locked node is reset, and the key is imported with a state file that lacks its lock.

The resume takes a partial lock from the node's RPC, which refuses the nil prevote that the chain needs. CONTROL=1 imports the lock.
"""
from harness.locked_chain import *


def check_partial_lock():
    cluster = Cluster()
    public_key = cluster.generate_key()
    if not (nodes := start_locked_chain(cluster, public_key, "cometbft")):
        return True, "the key did not lock alone"
    proposer, primary = nodes
    end_partition(PRIMARY_PARTITION)
    require_within(lambda: has_vote(proposer, public_key, (1, 0, PRECOMMIT)), 120, "the precommit at the proposer")
    primary.stop()
    run_program("cometbft", "unsafe-reset-all", "--home", primary.home)
    files = ["--format", "cometbft", "--key-file", "key.json", "--state-file", "state.json"]
    cluster.run_admin("key", "export", "validator", *files)
    if not IS_CONTROL:
        state = json.loads(Path("state.json").read_text())
        Path("state.json").write_text(json.dumps({field: state[field] for field in ("height", "round", "step")}))
    cluster.kill_replicas("abw")
    for replica in "abw":
        shutil.rmtree(f"main/{replica}/data")
    cluster.start_replicas("abw")
    arguments = ["key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", *files]
    require_within(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 60, "the import", 1)
    primary.start(proposer)
    if not wait_until(lambda: has_vote(primary, public_key, (1, 0, PRECOMMIT)), 60):
        return True, "the node's RPC did not show the precommit"
    require_within(lambda: cluster.resume_chain(0).returncode == 0, 90, "a successful resume", 1)
    if not wait_until(lambda: any("1/1/prevote is refused: the key has precommitted another block" in error for error in primary.proxy.errors), 60):
        return True, "the prevote of round 1 was not refused"
    if wait_until(lambda: proposer.get_height() >= 1, 30):
        return True, "the chain resumed"
    status_text = cluster.get_status_text()
    print_log(status_text)
    if "Restart the node." in status_text or "signer pin" in status_text:
        return False, "the status has a remedy that does not help"
    return False, "no block within 30 s of the refused prevote"


run_check(check_partial_lock)
