# Expected failure (race): [1-9]\d* slots were signed twice
"""Others reuse the ID of a chain, and a key is recovered from an admin home that predates every pin.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 recovers from the current admin home, which is refused.
"""
from harness.native import *


def check_mark():
    main, other = Cluster("main", ["validator"]), Cluster("other", ["first"], 1)
    successor, spare = Cluster("successor", ["second"], 1), Cluster("spare", operator="main")
    run_shell("cp -a main/admin backup")
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 200})
    network.start_chain(height=80)
    stop_services(network.list_nodes() + main.replicas, signal.SIGTERM)
    genesis = Path("genesis.json")
    genesis.write_text(genesis.read_text().replace(other.public_keys["first"], successor.public_keys["second"])
                       .replace(network.get_address("first"), compute_address(successor.public_keys["second"])))
    for cluster in successor, spare:
        cluster.run_admin("signer", "pin", "--genesis", "genesis.json")
    del network.nodes["first"]
    shutil.rmtree("validator/data")
    shutil.copy("genesis.json", "validator/config/genesis.json")
    network.add_node("second", successor, "second")
    network.start_chain(height=4)
    if not IS_CONTROL:
        run_shell("rm -r main/admin && mv backup main/admin")
    result = main.run_admin("signer", "recover", "--to", spare.admin_home, "--prepare", check=False)
    if result.returncode == 0:
        spare.run_admin("signer", "credential", "issue", "validator", "--key", "validator", "--node-home", network.nodes["validator"].home)
        result = main.run_admin("signer", "recover", "--to", spare.admin_home, "--timeout", "25s", check=False)
    print_log(result.returncode, result.stdout, result.stderr)
    network.wait_for_blocks(8, 30)
    stop_services(network.list_services() + spare.replicas + successor.replicas, signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_mark)
