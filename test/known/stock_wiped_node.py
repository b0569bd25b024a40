"""A key precommits X, which only the partitioned validator `first` commits. The key must then prevote no other block.

FAULT=log: b is down during the precommit, a loses its log, and the key resumes. All replicas then crash, a and b restart, and the key
resumes again. CONTROL=1 keeps a's log.
FAULT=node (default): no signer fault. The primary loses its data and syncs from `second`. CONTROL=1 uses the standby instead.
"""
from harness.partition import *

FAULT = os.environ.get("FAULT", "node")


def list_endpoints(*nodes):
    return [(node.home, node.p2p_port) for node in nodes]


def check_lock():
    cluster = Cluster(binary=os.environ.get("SIGNER_BINARY", "haltsafe"))
    settings = {"timeout_commit": "1s", "timeout_propose": "1s", "timeout_prevote": "500ms", "timeout_precommit": "500ms",
                **{f"timeout_{step}_delta": "0s" for step in ("propose", "prevote", "precommit")}}
    first, second = Node("first", **settings), Node("second", **settings)
    primary, standby = Node("primary", True, **settings), Node("standby", True, **settings)
    nodes, public_key = [first, second, primary, standby], cluster.generate_key()
    write_genesis(nodes, {first.file_key: 30, second.file_key: 30, public_key: 40})
    cluster.attach_node(primary, "a")
    cluster.attach_node(standby, "a")
    first.start(uses_signer=False)
    second.start(first, uses_signer=False)
    primary.start(first, second)
    first.wait_for_blocks(2)
    standby.proxy.on_request = lambda _: time.sleep(0.05)
    standby.start(first, second)
    require_within(lambda: len(standby.proxy.votes) > 2, 60, "votes of the standby")
    if FAULT == "log":
        cluster.kill_replicas("b")

    def is_first_next_proposer():
        states = [node.query_rpc("consensus_state")["round_state"] for node in nodes]
        return (len({state["height/round/step"] for state in states}) == 1 and states[0]["height/round/step"].endswith("/0/1")
                and states[0]["proposer"]["address"] == compute_address(first.file_key))

    require_within(lambda: not is_first_next_proposer(), 60, "a turn of another proposer", 0.05)
    require_within(is_first_next_proposer, 60, "a turn of first", 0.05)
    height = first.get_height() + 1
    start_partition(1, list_endpoints(primary, first), list_endpoints(standby, second))
    require_within(lambda: first.get_height() == height, 8, f"block {height} at first", 0.005)
    primary.stop()
    second.query_rpc("broadcast_tx_sync?tx=0x613d62")

    def has_second_committed():
        return second.get_height() >= height

    def resume_key(restarts_node=False):
        def run_resume():
            result = cluster.resume_chain(height - 1)
            print_log("resume:", result.returncode, result.stdout[-200:], result.stderr[-300:])
            if result.returncode == 0 and restarts_node:
                standby.stop()
                standby.start(second)
            return result.returncode == 0

        wait_until(lambda: "signer resume" in cluster.get_status_text(), 5, 0.5)
        require_within(run_resume, 40, "a successful resume", 1)

    if FAULT == "node" and not IS_CONTROL:
        run_program("cometbft", "unsafe-reset-all", "--home", primary.home)
        os.remove("primary/config/node_key.json")  # second still has a connection with that ID
        # A new group ID and peer port put the primary outside the partition. Its only peer is second.
        group_ids["primary"], primary.p2p_port = 5010, next(PORTS)
        standby.stop()
        primary.start(second)
    elif FAULT == "log":
        cluster.run_admin("signer", "detach", "--key", "validator", "--privval", primary.signer_address)
        require_within(lambda: standby.proxy.votes[-1]["slot"] >= (height, 3, PREVOTE), 70, "a vote in round 3")
        cluster.kill_replicas("aw")
        if not IS_CONTROL:
            shutil.rmtree("main/a/data")
        cluster.start_replicas("ab")
        time.sleep(4)
        cluster.start_replicas("w")
        resume_key()
        time.sleep(6)
        print_log("after the first resume:", standby.proxy.votes[-2:], f"{has_second_committed()=}")
        cluster.kill_replicas("abw")
        cluster.start_replicas("ab")
        # The crash loses a refused request, and the status asks for a restart of the node.
        resume_key(restarts_node=True)
    wait_until(has_second_committed, 35 if FAULT == "log" else 60)
    print_log(cluster.get_status_text())
    print_log("votes of the key at second:", [(vote["slot"], vote["block"]) for vote in second.list_round_votes(public_key)][-6:])
    for node in primary, standby:
        print_log(node.home, "received", [(vote["slot"][1:], vote["block"][:4]) for vote in node.proxy.votes if vote["slot"][0] == height][:30],
                  node.proxy.errors[-2:])
    if not has_second_committed():
        return True, f"second has committed no other block {height}"
    hashes = [node.query_rpc(f"block?height={height}")["block_id"]["hash"][:12] for node in (first, second)]
    return hashes[0] == hashes[1], f"block {height} is {hashes[0]} at first and {hashes[1]} at second"


run_check(check_lock)
