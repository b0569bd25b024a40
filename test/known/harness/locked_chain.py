"""Locks a key in round 0 of height 1, on a block that no node commits. Round 1 then needs the key's prevote."""
from harness.partition import *

PRIMARY_PARTITION = 1


def get_round(node):
    with contextlib.suppress(OSError, KeyError):
        return int(node.query_rpc("consensus_state")["round_state"]["height/round/step"].split("/")[1])
    return -1


def has_vote(node, public_key, slot):
    with contextlib.suppress(OSError, KeyError):
        return any(vote["slot"] == slot for vote in node.list_round_votes(public_key))
    return False


def start_locked_chain(cluster, public_key, program):
    """Return the proposer (40%) and the key's node (27%), with PRIMARY_PARTITION between them, or None if the key has not locked."""
    proposer = Node("proposer", program=program, timeout_propose="8s")
    nil_voter = Node("nil-voter", program=program, timeout_precommit="300s")
    primary = Node("primary", True, program=program, timeout_propose="8s")
    write_genesis([proposer, nil_voter, primary], {proposer.file_key: 40, nil_voter.file_key: 33, public_key: 27})
    cluster.attach_node(primary)
    # nil_voter misses the proposal.
    nil_voter.start(uses_signer=False)
    require_within(lambda: has_vote(nil_voter, nil_voter.file_key, (1, 0, PREVOTE)), 90, "the nil prevote")
    nil_voter.stop()

    def isolate_primary(_):
        # The primary must receive the proposer's prevote, and not send its own.
        primary.proxy.on_request = lambda vote: None
        time.sleep(1)
        start_partition(PRIMARY_PARTITION, [("primary", primary.p2p_port)], [("proposer", proposer.p2p_port)])

    primary.proxy.on_request = isolate_primary
    proposer.start(uses_signer=False)
    require_within(lambda: has_vote(proposer, proposer.file_key, (1, 0, PREVOTE)), 90, "the proposer's prevote")
    primary.start(proposer)
    require_within(lambda: primary.proxy.requests, 90, "the primary's first request")
    is_locked = wait_until(lambda: any(vote["slot"] == (1, 0, PRECOMMIT) and vote["block"] != "nil" for vote in primary.proxy.votes), 30)
    if not is_locked or has_vote(proposer, public_key, (1, 0, PREVOTE)) or proposer.get_height() > 0:
        return None
    nil_voter.start(proposer, uses_signer=False)
    require_within(lambda: get_round(proposer) == 1, 90, "round 1 at the proposer")
    nil_voter.stop()
    return proposer, primary
