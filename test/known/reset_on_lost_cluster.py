"""A cluster is paused while its key is recovered from a copy of its admin home. It returns after the chain has ended, and pins a reset.

CONTROL=1 recovers from the admin home itself.
"""
from harness.reset import *


def check_marks():
    os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
    main, other = Cluster("main", ["validator"]), Cluster("other", ["first"], 1)
    spare, successor = Cluster("spare", operator="main"), Cluster("successor", ["second"], 1)
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 250})
    network.start_chain(height=15)
    for replica in main.replicas:
        replica.send_signal(signal.SIGSTOP)
    shutil.copytree(main.admin_home, "copy")
    run_haltsafe("signer", "recover", "--home", main.admin_home if IS_CONTROL else "copy", "--to", spare.admin_home, "--credentials", ".")
    network.wait_for_blocks(30, 60)
    former_height = network.get_height() + 2
    stop_services(network.list_nodes() + spare.replicas, signal.SIGTERM)

    for replica in main.replicas:
        replica.send_signal(signal.SIGCONT)
    main.run_admin("signer", "status", "--wait", "3s", check=False)

    genesis = Path("genesis.json")
    genesis.write_text(genesis.read_text().replace(other.public_keys["first"], successor.public_keys["second"])
                       .replace(network.get_address("first"), compute_address(successor.public_keys["second"])))
    pin_arguments = ["signer", "pin", "--genesis", "genesis.json", "--stop-signing"]
    result = main.run_admin(*pin_arguments, check=False)
    print_log("pin:", result.returncode, result.stdout, result.stderr)
    if result.returncode:
        main.run_admin(*pin_arguments, "--former-height", former_height)
    start_reset_chain(network, successor)
    return check_former_heights(network, successor, former_height)


run_check(check_marks)
