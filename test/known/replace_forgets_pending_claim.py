"""An attester forgets a pending claim through `signer replace`, and a restored source signs beside its target.

CONTROL=1 only restarts the attester's replicas.
"""
from harness.native import *


def check_pending_claim():
    source, target = Cluster("main", ["validator"], 1, "jisoo"), Cluster("next", [], 1, "jisoo")
    other = Cluster("other", ["other0", "other1", "other2"])
    network = Network([source, target, other], {"validator": 32, "other0": 23, "other1": 23, "other2": 22}, ["validator"])
    for node in network.list_nodes():
        node.start("--halt-height", 8)
    network.start_chain(height=8)
    source.run_admin("key", "migrate", "--to", target.admin_home, "--prepare", "--credentials", ".")
    assert wait_until(lambda: "signs already" in source.run_admin(
        "key", "migrate", "--to", target.admin_home, "--timeout", "8s", check=False).stderr, 40)

    # The key's nodes stay down, so nobody submits its claim.
    stop_services(network.list_nodes() + source.replicas, signal.SIGTERM)
    start_services(network.list_nodes("other0", "other1", "other2"))
    wait_until(lambda: network.get_height() >= 10, 30)
    for name, replica in zip("abw", other.replicas):
        replica.stop(signal.SIGTERM)
        if not IS_CONTROL:
            replica.home = f"new-{name}"
            other.run_admin("signer", "replace", name, "--output", replica.home)
        replica.start()
        other.run_admin("signer", "status", "--wait", "30s")
        network.wait_for_blocks(4, 20)
    halt_height = network.get_height() + 3
    stop_services(network.list_nodes(), signal.SIGTERM)
    for node in network.list_nodes("other0", "other1", "other2"):
        node.start("--halt-height", halt_height)
    wait_until(lambda: network.get_height() >= halt_height, 30)

    shutil.rmtree("main/a/data")
    os.remove("validator/config/signers/main.toml")
    os.remove("validator-standby/config/signers/next.toml")
    start_services(source.replicas + network.list_nodes("validator"))
    has_proof = wait_until(lambda: f"halt proof at height {halt_height + 1}" in Path("main-a.log").read_text(), 20)
    stop_services(network.list_nodes("other0", "other1", "other2"), signal.SIGTERM)
    # The key's nodes are paused for one block, so that this block does not commit the target's claim.
    for node in network.list_nodes("validator"):
        node.send_signal(signal.SIGSTOP)
    start_services(network.list_nodes())
    wait_until(lambda: network.nodes["other0"].get_height() > halt_height, 30, 0.02)
    for node in network.list_nodes("validator"):
        node.send_signal(signal.SIGCONT)
    network.wait_for_blocks(8, 40)
    stop_services(network.list_services(), signal.SIGTERM)
    conflicts = find_double_signatures()
    return not has_proof and not conflicts, f"the restored source has a halt proof: {has_proof}; {len(conflicts)} slots were signed twice: {conflicts}"


run_check(check_pending_claim)
