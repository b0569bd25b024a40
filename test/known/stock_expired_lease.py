# Expected failure: the chain did not resume after block \d+ within 75 s
"""A chain stays halted with over two thirds online, although no replica has restarted and a reference RPC is attached.

The key's node (30%) is down for 14 blocks. Another validator (20%) then fails, and the node returns: 80% is online.
CONTROL=1 keeps the node down for 3 blocks.
"""
from harness.stock import *


def check_expired_lease():
    cluster = Cluster()
    first, second, primary = (Node(home, timeout_propose="500ms", timeout_precommit="200ms") for home in ("first", "second", "primary"))
    public_key = cluster.generate_key()
    write_genesis([first, second, primary], {first.file_key: 50, second.file_key: 20, public_key: 30})
    cluster.attach_node(primary, "a", "--reference-rpc", first.url)
    first.start(uses_signer=False)
    second.start(first, uses_signer=False)
    primary.start(first)
    require_within(lambda: first.is_key_signing(public_key), 240, "the first signatures")
    primary.stop()
    first.wait_for_blocks(3 if IS_CONTROL else 14)
    second.stop()
    time.sleep(2)
    halted_height = first.get_height()
    primary.start(first)
    has_resumed = wait_until(lambda: first.get_height() > halted_height + 2, 75)
    print_log(cluster.get_status_text())
    if not has_resumed:
        result = cluster.resume_chain(first.get_height())
        print_log("manual resume:", result.stdout, result.stderr, wait_until(lambda: first.get_height() > halted_height + 2, 30))
    return has_resumed, f"the chain {'resumed' if has_resumed else 'did not resume'} after block {halted_height} within 75 s of 80% being online"


run_check(check_expired_lease)
