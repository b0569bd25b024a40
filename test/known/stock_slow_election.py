# Expected failure (race): has_lease=False after \d+ blocks
"""A restarted stock key whose precommits often miss the commit needs hundreds of blocks for its election.

The node gets 70% of its precommits after the next block was proposed. CONTROL=1 delays none.
"""
import random

from harness.stock import *

LATE_FRACTION = 0 if IS_CONTROL else 0.7
BLOCK_COUNT = 150


def check_election():
    cluster = Cluster(replica_names="a")
    # The second validator's delay lets the primary get each block before its commit, and so precommit it.
    other, second = Node("other", timeout_commit="250ms"), Node("second", timeout_commit="250ms", flush_throttle_timeout="100ms")
    primary = Node("primary", is_recorded=True, timeout_commit="10ms")
    public_key = cluster.generate_key()
    write_genesis([other, second, primary], {other.file_key: 6000, second.file_key: 4000, public_key: 1})
    cluster.attach_node(primary)
    other.start(uses_signer=False)
    second.start(other, uses_signer=False)
    primary.start(other, second)
    require_within(lambda: other.is_key_signing(public_key), 240, "the first signatures")
    other.wait_for_blocks(6)

    def delay_precommit(vote):
        if vote["slot"][2] == PRECOMMIT and random.random() < LATE_FRACTION:
            wait_until(lambda: other.get_height() > vote["slot"][0], 2, 0.02)

    def count_prevotes():
        return sum(vote["slot"][2] == PREVOTE for vote in primary.proxy.votes)

    primary.proxy.on_response = delay_precommit
    cluster.kill_replicas("a")
    cluster.start_replicas("a")
    restart_height, prevote_count = other.get_height(), count_prevotes()
    require_within(lambda: count_prevotes() > prevote_count + 1 or other.get_height() > restart_height + BLOCK_COUNT, 480, "blocks")
    commits = "".join("x" if other.has_precommit(public_key, height) else "." for height in range(restart_height, other.get_height()))
    print_log(commits)
    requests = [vote["block"] for vote in primary.proxy.requests if vote["slot"][2] == PRECOMMIT and vote["slot"][0] > restart_height]
    print_log(len(requests), "precommits requested, for nil:", requests.count("nil"))
    has_lease = count_prevotes() > prevote_count + 1
    return has_lease, f"has_lease={has_lease} after {len(commits)} blocks with {commits.count('x')} committed votes"


run_check(check_election)
