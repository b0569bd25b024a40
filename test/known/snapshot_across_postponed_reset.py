"""The replicas' homes are copied after the pin of a reset. The reset is undone, happens 40 blocks later, and the copies are put back.

CONTROL=1 takes the copies after the final pin.
"""
from harness.reset import *


def check_marks():
    main, other = Cluster("main", ["validator"]), Cluster("other", ["first"], 1)
    successor = Cluster("successor", ["second"], 1)
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 200})
    network.start_chain(height=25)
    stop_services(network.list_nodes(), signal.SIGTERM)
    os.rename("genesis.json", "former.json")
    Path("genesis.json").write_text(Path("former.json").read_text().replace(other.public_keys["first"], successor.public_keys["second"])
                                    .replace(network.get_address("first"), compute_address(successor.public_keys["second"])))

    def pin_genesis(path, *flags):
        print_log(main.run_admin("signer", "pin", "--genesis", path, "--stop-signing", *flags).stdout)
        main.run_admin("signer", "status", "--wait", "3s", check=False)

    def create_snapshots():
        for replica in main.replicas:
            shutil.copytree(replica.home, f"{replica.name}.snapshot", ignore=shutil.ignore_patterns(".*"))

    pin_genesis("genesis.json")
    if not IS_CONTROL:
        create_snapshots()
    pin_genesis("former.json")
    network.start_chain(height=65)
    former_height = network.get_height() + 2
    stop_services(network.list_nodes(), signal.SIGTERM)
    pin_genesis("genesis.json", "--former-height", former_height)
    if IS_CONTROL:
        create_snapshots()
    start_reset_chain(network, successor)
    stop_services(main.replicas, signal.SIGTERM)
    for replica in main.replicas:
        os.rename(replica.home, f"lost-{replica.name}")
        os.rename(f"{replica.name}.snapshot", replica.home)
    start_services(main.replicas)
    return check_former_heights(network, successor, former_height)


run_check(check_marks)
