"""A credential with a further key reaches a running node with the wrong owner, as after `sudo cp`, and the operator corrects
the owner. CONTROL=1 installs the file with the right owner.
"""
from harness.native import *

OTHER_USER_ID = 10000


def check_reload():
    powers = {"first": 90, "second": 10}
    cluster = Cluster("main", list(powers), 1)
    network = Network([cluster], powers, parameters={"block_interval_ms": 300})
    del network.nodes["second"]
    node = network.nodes["first"]
    # Without these capabilities, root is subject to file permissions like a service user.
    node.process = start_haltsafe(node.name, "node", "start", "--home", node.home,
                                  prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    network.start_chain()
    cluster.run_admin("signer", "credential", "issue", "first=second", "--add", "--node-home", "staging")
    staged, installed = Path("staging/config/signers/main.toml"), Path("first/config/signers/main.toml")
    if not IS_CONTROL:
        os.chown(staged, OTHER_USER_ID, -1)
    staged.rename(installed)
    if not IS_CONTROL:
        require_within(lambda: "permission denied" in Path("first.log").read_text(), 20, "the node's attempt to read the file")
        os.chown(installed, 0, -1)
    if network.wait_for_signatures(["second"], 20):
        return False, "the added key signed no block within 20 s"
    return True, "the added key signs"


run_check(check_reload, 150)
