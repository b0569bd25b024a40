"""One operator's timed-out `key migrate` blocks another operator's handover, and the chain stays halted.

CONTROL=1 omits the first operator's command.
"""
from harness.native import *


def check_handover():
    source, target = (Cluster(name, keys, operator="jisoo") for name, keys in (("main", ["validator"]), ("next", [])))
    rival, rival_target = (Cluster(name, keys, 1, operator="rival") for name, keys in (("rival", ["attester"]), ("rival-next", [])))
    others = [Cluster(f"cluster{index}", [f"other{index}"], 1) for index in range(2)]
    network = Network([source, target, rival, rival_target, *others], {"validator": 30, "attester": 25, "other0": 25, "other1": 20})
    network.start_chain()
    for sender, receiver in (source, target), (rival, rival_target):
        sender.run_admin("key", "migrate", "--to", receiver.admin_home, "--prepare", "--credentials", ".")
    network.wait_for_blocks(5, 20)
    stop_services(network.list_nodes("other0", "other1"))
    if not IS_CONTROL:
        print_log(rival.run_admin("key", "migrate", "--to", rival_target.admin_home, "--timeout", "1s", check=False).stderr.strip()[-200:])
    time.sleep(6)
    migration = start_haltsafe("migrate", "key", "migrate", "--to", target.admin_home, "--home", source.admin_home)
    time.sleep(6)
    start_services(network.list_nodes("other0"))
    has_resumed = network.wait_for_blocks(1, 45)
    if has_resumed:
        return True, "the chain resumed"
    print_log(migration.poll(), Path("migrate.log").read_text()[-500:])
    for cluster in source, target, rival:
        print_log(cluster.get_status_text())
    print_log(network.get_highest_node().get_status_text())
    print_log(rival.run_admin("key", "migrate", "--to", rival_target.admin_home, "--timeout", "20s", check=False).stderr.strip()[-200:])
    return False, f"halted for 45 s with 80% online; resumed after the rival repeated its command: {network.wait_for_blocks(2, 60)}"


run_check(check_handover)
