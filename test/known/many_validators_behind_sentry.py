"""36 validators name one ordinary node with --sentry. CONTROL=1 also lists them among that node's persistent peers."""
from harness.sentry import *

VALIDATOR_COUNT, FIRST_HEIGHT, BLOCK_COUNT = 36, 10, 20


def check_all_keys_sign():
    powers = {f"validator-{index}": 10 for index in range(VALIDATOR_COUNT)}
    network = SentryNetwork([Cluster("main", list(powers), 1)], powers)
    sentry = network.nodes["sentry"]
    if IS_CONTROL:
        sentry.set_config(persistent_peers=[node.address for node in network.list_nodes(*powers)])
    start_services(network.list_nodes())
    require_within(lambda: sentry.get_height() >= FIRST_HEIGHT + BLOCK_COUNT, 120, "the measured blocks", 1)
    commits = [network.list_signers(height, sentry) for height in range(FIRST_HEIGHT, FIRST_HEIGHT + BLOCK_COUNT)]
    signed_count = min(sum(name in signers for signers in commits) for name in powers)
    return signed_count >= 0.9 * BLOCK_COUNT, (f"the sentry has {sentry.query_rpc('net_info')['n_peers']} of {VALIDATOR_COUNT} nodes as peers, "
                                               f"and the worst key signed {signed_count} of {BLOCK_COUNT} blocks")


run_check(check_all_keys_sign, 150)
