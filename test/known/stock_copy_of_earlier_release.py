"""An election vote for nil and the claim of a copy on 2c8fdea are a slashable double vote.

The current copy's node precommits nil, because it has a short timeout_prevote. An epoch votes at height 12 with probability 1/2, so
the script makes up to four attempts. CONTROL=1 runs both copies on this version.
"""
from harness.stock import *


def run_attempt():
    settings = {"timeout_propose": "1s", "timeout_precommit": "200ms", "timeout_commit": "500ms"}
    first, slow = Node("first", **settings), Node("slow", **settings, flush_throttle_timeout="150ms")
    nil_voter, key_owner = Node("nil-voter", **settings | {"timeout_propose": "0s", "timeout_commit": "50ms"}), Node("key")
    nodes = [Node("current-node", is_recorded=True, **settings, timeout_prevote="0s"), Node("former-node", is_recorded=True, **settings)]
    write_genesis([first, slow, nil_voter, *nodes], {first.file_key: 6400, slow.file_key: 2000, nil_voter.file_key: 1600, key_owner.file_key: 1})
    for name, node in zip(("current", "former"), nodes):
        cluster = Cluster(name, "a", "2c8fdea" if name == "former" and not IS_CONTROL else "haltsafe")
        cluster.run_admin("key", "import", "validator", "--chain-id", CHAIN_ID, "--stock", "--format", "cometbft",
                          "--key-file", key_owner.key_file, "--no-history")
        cluster.attach_node(node)
    first.start(uses_signer=False)
    slow.start(first, uses_signer=False)
    nil_voter.start(first, slow, uses_signer=False)
    for node in nodes:
        node.start(first, slow, nil_voter)
    first.wait_for_blocks(17, 90)
    for node in nodes:
        print_log(node.home, [(vote["slot"], vote["block"]) for vote in node.proxy.votes][:4],
                  "requested at 12:", [(vote["slot"], vote["block"]) for vote in node.proxy.requests if vote["slot"][0] == 12])
    return find_conflicts(nodes[0].proxy.votes + nodes[1].proxy.votes)


def check_claims():
    for attempt_index in range(4):
        os.mkdir(str(attempt_index))
        os.chdir(str(attempt_index))
        conflicts = run_attempt()
        kill_processes(*started_processes)
        os.chdir("..")
        if conflicts:
            break
    return not conflicts, f"slots signed twice: {conflicts}, expected none"


run_check(check_claims, 500)
