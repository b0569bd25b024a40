# Expected failure (race): [1-9]\d* slots were signed twice
"""Others reuse the ID of a chain, and all homes of a cluster return from backups that predate its first pin.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 makes the backups after the pin.
"""
from harness.native import *


def check_mark():
    main, other = Cluster("main", ["validator"], 1), Cluster("other", ["first"], 1)
    successor, homes = Cluster("successor", ["second"], 1), ["main/a", "main/admin"]

    def write_backups(suffix):
        for home in homes:
            run_haltsafe("signer", "backup", "--home", home, "--output", f"{Path(home).name}.{suffix}")

    write_backups("early")
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 200})
    network.start_chain(height=80)
    write_backups("late")
    stop_services(network.list_nodes() + main.replicas, signal.SIGTERM)
    genesis = Path("genesis.json")
    genesis.write_text(genesis.read_text().replace(other.public_keys["first"], successor.public_keys["second"])
                       .replace(network.get_address("first"), compute_address(successor.public_keys["second"])))
    successor.run_admin("signer", "pin", "--genesis", "genesis.json")
    del network.nodes["first"]
    shutil.rmtree("validator/data")
    shutil.copy("genesis.json", "validator/config/genesis.json")
    network.add_node("second", successor, "second")
    network.start_chain(height=4)
    for home in homes:
        os.rename(home, f"{home}-former")
        run_haltsafe("signer", "restore", "--home", home, f"{Path(home).name}.{'late' if IS_CONTROL else 'early'}")
    start_services(main.replicas)
    main.run_admin("signer", "status", "--wait", "5s", check=False)
    result = main.run_admin("signer", "pin", "--genesis", "genesis.json", check=False)
    print_log(result.returncode, result.stdout, result.stderr)
    if result.returncode == 0:
        network.wait_for_signatures(["validator"], 25)
    network.wait_for_blocks(8, 30)
    stop_services(network.list_services() + successor.replicas, signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_mark)
