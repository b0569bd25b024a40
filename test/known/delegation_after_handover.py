"""A key migrates during a halt while a small delegation is pending. Over two thirds then return.

CONTROL=1 omits the delegations.
"""
from harness.native import *


def is_last_proposer(node, address):
    return node.query_rpc("block")["block"]["header"]["proposer_address"] == address


def check_resumption():
    powers = {"validator": 55, "returning": 20, "absent": 25}
    source, target = Cluster("main", ["validator"]), Cluster("next", operator="main")
    network = Network([source, target, Cluster("second", ["returning"], 1), Cluster("third", ["absent"], 1)], powers)
    network.start_chain()
    node = network.nodes["validator"]
    source.run_admin("key", "migrate", "--to", target.admin_home, "--credentials", ".", "--prepare")
    returning_signer = network.clusters[2].replicas[0]
    # The halt must begin with a proposed block, which then commits without the claim.
    while True:
        height = node.get_height()
        require_within(lambda: node.get_height() > height, 30, "a block", 0.01)
        if not is_last_proposer(node, network.get_address("returning")):
            continue
        returning_signer.send_signal(signal.SIGSTOP)
        network.nodes["absent"].stop()
        if not IS_CONTROL:
            start_haltsafe("delegate", "tx", "delegate", network.get_address("returning"), 1000000, "--key-file", "owner.json", "--node", node.rpc)
        break
    time.sleep(8)
    halt_height = network.get_height()
    migration = start_haltsafe("migrate", "key", "migrate", "--home", source.admin_home, "--to", target.admin_home, "--credentials", ".")
    time.sleep(8)
    returning_signer.send_signal(signal.SIGCONT)
    print_log("halt at", halt_height)
    for offset in range(1, 8):
        if not wait_until(lambda: network.get_height() >= halt_height + offset, 45):
            print_log(Path("migrate.log").read_text(), migration.poll(), target.get_status_text(), node.get_status_text(), Path("next-a.log").read_text()[-2500:])
            network.nodes["absent"].start()
            print_log("resumes with all validators:", network.wait_for_blocks(3, 40))
            return False, f"no block {halt_height + offset} within 45 s, after a handover at height {halt_height + 1} with powers {powers}"
        print_log("height", halt_height + offset, "transactions", len(network.get_highest_node().query_rpc(f"block?height={halt_height + offset}")["block"]["data"]["txs"] or []))
    print_log(Path("migrate.log").read_text(), migration.poll(), Path("next-a.log").read_text()[-1800:])
    return not find_double_signatures(), "the chain committed 7 blocks"


run_check(check_resumption)
