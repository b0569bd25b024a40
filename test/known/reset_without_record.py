"""A chain is reset under its chain ID, and a key is recovered from an admin home that predates every pin.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 recovers from the current admin home.
"""
from harness.native import *


def check_mark():
    main, other = Cluster("main", ["validator"]), Cluster("other", ["first", "second"], 1)
    run_shell("cp -a main/admin backup")
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 200})
    network.start_chain(height=80)
    stop_services(network.list_nodes(), signal.SIGTERM)
    os.remove("genesis.json")
    run_haltsafe("genesis", "create", "genesis.json", "--chain-id", CHAIN_ID, "--account", f"{network.owner}=1000000",
                 *(f"--validator={name}:{network.public_keys[name]}:{power}:{network.owner}" for name, power in (("validator", 10), ("second", 90))))
    for cluster in main, other:
        result = cluster.run_admin("signer", "pin", "--genesis", "genesis.json", "--stop-signing")
        print_log(cluster.name, result.stdout, result.stderr)
    for node in network.list_nodes():
        shutil.rmtree(f"{node.home}/data")
        shutil.copy("genesis.json", f"{node.home}/config/genesis.json")
    network.start_chain(height=8)
    stop_services(main.replicas, signal.SIGTERM)
    network.nodes["validator"].stop(signal.SIGTERM)
    network.nodes["validator"].start()
    spare = Cluster("spare", operator="main")
    spare.run_admin("signer", "pin", "--genesis", "genesis.json")
    if not IS_CONTROL:
        run_shell("rm -r main/admin && mv backup main/admin")
    # Height 0 closes no slot, so the control depends on the marks of the current home.
    flags = ["--former-height", "0"] if IS_CONTROL else []
    main.run_admin("signer", "recover", "--to", spare.admin_home, "--prepare", *flags)
    spare.run_admin("signer", "credential", "issue", "validator", "--key", "validator", "--node-home", network.nodes["validator"].home)
    result = main.run_admin("signer", "recover", "--to", spare.admin_home, "--timeout", "25s", *flags, check=False)
    print_log(result.returncode, result.stdout, result.stderr)
    network.wait_for_blocks(8, 30)
    stop_services(network.list_services() + spare.replicas, signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_mark)
