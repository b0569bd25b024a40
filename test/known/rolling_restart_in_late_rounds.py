# Expected failure (race): the key missed heights .* in a rolling restart
"""The replicas restart one at a time, each after exit status 0 of `signer status --wait`, while six consecutive proposers are absent.

CONTROL=1 restarts them three heights before the late rounds. REPLICA_NAMES selects them, by default "wba".
"""
from harness.native import *

KEY_COUNT, ABSENT_COUNT = 22, 6


def create_network(cluster):
    """Keys of equal power propose in the order of their addresses."""
    others = Cluster("others", [f"other{index}" for index in range(KEY_COUNT - 1)], 1)
    network = Network.__new__(Network)
    network.nodes, network.public_keys, owner = {}, cluster.public_keys | others.public_keys, create_account("owner")
    names = sorted(network.public_keys, key=network.get_address)
    absent_names = (names * 2)[names.index("validator") + 8:][:ABSENT_COUNT]
    run_haltsafe("genesis", "create", "genesis.json", "--chain-id", CHAIN_ID,
                 *(f"--validator={name}:{key}:100:{owner}" for name, key in network.public_keys.items()))
    for pinned in (cluster, others):
        pinned.run_admin("signer", "pin", "--genesis", "genesis.json")
    present_names = [name for name in others.public_keys if name not in absent_names]
    for home, key_names in (("x", present_names[::2]), ("y", present_names[1::2])):
        network.add_node(home)
        others.run_admin("signer", "credential", "issue", f"{home}={','.join(key_names)}", "--node-home", home)
    network.add_node("primary", cluster, "validator")
    network.add_node("standby", cluster, "validator", True)
    return network


def check_rolling_restart():
    cluster = Cluster("main", ["validator"])
    network = create_network(cluster)
    network.start_chain(height=30)
    node = network.nodes["x"]

    def get_round(height):
        return int(node.query_rpc(f"commit?height={height}")["signed_header"]["commit"]["round"])

    slowest_height = max(range(7, 29), key=get_round)
    first_height = next(height for height in itertools.count(node.get_height() + 1)
                        if (slowest_height - height) % KEY_COUNT == (4 if IS_CONTROL else 0))
    require_within(lambda: node.get_height() >= first_height, 90, f"height {first_height}", 0.02)
    for name in os.environ.get("REPLICA_NAMES", "wba"):
        replica = cluster.replicas["abw".index(name)]
        replica.stop(signal.SIGTERM)
        replica.start()
        cluster.run_admin("signer", "status", "--wait", "60s")
    require_within(lambda: node.get_height() > first_height + 11, 60, "11 more blocks")
    heights = range(first_height - 1, first_height + 10)
    print_log("round by height:", {height: get_round(height) for height in heights})
    missed_heights = [height for height in heights if "validator" not in network.list_signers(height, node)]
    return not missed_heights, f"the key missed heights {missed_heights} in a rolling restart" if missed_heights else "no block was missed"


run_check(check_rolling_restart)
