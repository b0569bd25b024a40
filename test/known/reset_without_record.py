# Expected failure (race): [1-9]\d* slots were signed twice
"""Others reuse the ID of a chain, and a key is imported from its file with --no-history.

Nothing then shows the former chain, and the key signs its heights again. CONTROL=1 imports the exported record, which is refused.
"""
from harness.native import *


def check_mark():
    main, other = Cluster("main"), Cluster("other", ["first"], 1)
    successor, spare = Cluster("successor", ["second"], 1), Cluster("spare", operator="main")
    run_shell(f"{BIN_DIRECTORY}/cometbft init --home key")
    import_arguments = ["key", "import", "validator", "--chain-id", CHAIN_ID, "--key-file", "key/config/priv_validator_key.json"]
    main.run_admin(*import_arguments, "--format", "cometbft", "--no-history")
    main.public_keys["validator"] = json.loads(Path(import_arguments[-1]).read_text())["pub_key"]["value"]
    network = Network([main, other], {"validator": 10, "first": 90}, parameters={"block_interval_ms": 200})
    network.start_chain(height=80)
    main.run_admin("key", "export", "validator", "--format", "haltsafe", "--state-file", "record.json")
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
    history_flags = ["haltsafe", "--state-file", "record.json"] if IS_CONTROL else ["cometbft", "--no-history"]
    result = spare.run_admin(*import_arguments, "--format", *history_flags, check=False)
    if result.returncode == 0:
        spare.run_admin("signer", "credential", "issue", "validator", "--key", "validator", "--node-home", network.nodes["validator"].home)
        Path(network.nodes["validator"].home, "config/signers/main.toml").unlink()
        network.wait_for_signatures(["validator"], 25)
    print_log(result.returncode, result.stdout, result.stderr)
    network.wait_for_blocks(8, 30)
    stop_services(network.list_services() + spare.replicas + successor.replicas, signal.SIGTERM)
    conflicts = find_double_signatures()
    return not conflicts, f"{len(conflicts)} slots were signed twice: {list(conflicts.items())[:2]}"


run_check(check_mark)
