"""Key holder b is replaced, which revokes it. Its former home then starts at b's address. CONTROL=1 leaves that home stopped."""
from harness.minority import *


def check_connections():
    network = MinorityNetwork()
    network.start_chain()
    network.require_signature()
    former = network.cluster.replicas[1]
    former.stop(signal.SIGTERM)
    require_within(lambda: network.cluster.run_admin("signer", "replace", "b", "--output", "successor", check=False).returncode == 0,
                   30, "the replacement of b", 1)
    network.require_blocks(5)
    if not IS_CONTROL:
        former.start()
    if wait_until(lambda: sum_metric(former, "haltsafe_signer_key_nodes"), 20):
        return False, "a node has connected to the revoked replica"
    return True, "no node has connected to the revoked replica within 20 s"


run_check(check_connections, 150)
