# Expected failure: the other validator lacks the key's precommit
"""A CometBFT node gets a precommit with an extension signed, and fails together with its replica. The round cannot end.

A privval socket stands for that node. CONTROL=1 leaves the replica running.
"""
from harness.external import encode_protobuf
from harness.stock import *


def enable_extensions(genesis):
    genesis["consensus_params"]["abci"]["vote_extensions_enable_height"] = "1"


def check_lost_extension():
    cluster, other, standby = Cluster(), Node("other"), Node("standby")
    public_key = cluster.generate_key()
    write_genesis([other, standby], {other.file_key: 3, public_key: 2}, edit_genesis=enable_extensions)
    with socket.create_server("primary.sock", family=socket.AF_UNIX) as listener:
        cluster.run_admin("signer", "attach", "--key", "validator", "--replica", "b", "--privval", f"unix://{os.getcwd()}/primary.sock")
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            for vote_type, extension in ((PREVOTE, b""), (PRECOMMIT, b"price")):
                vote = {1: vote_type, 2: 1, 4: {1: b"X" * 32, 2: {1: 1, 2: b"X" * 32}}, 5: {1: int(time.time())},
                        6: bytes.fromhex(compute_address(public_key)), 7: 1, 9: extension}
                request = encode_protobuf({3: {1: vote, 2: CHAIN_ID.encode()}})
                connection.sendall(encode_varint(len(request)) + request)
                if not decode_vote(stream.read(read_varint(stream)), 4):
                    raise RuntimeError(f"the vote of type {vote_type} was refused")
    if not IS_CONTROL:
        cluster.kill_replicas("b")
    cluster.attach_node(standby)
    other.start(uses_signer=False)
    standby.start(other)
    require_within(lambda: other.get_height() == 0 and other.list_round_votes(public_key), 60, "the key's prevote")
    has_precommit = wait_until(lambda: len(other.list_round_votes(public_key)) > 1, 40)
    return has_precommit, f"the other validator {'has' if has_precommit else 'lacks'} the key's precommit after 40 s"


run_check(check_lost_extension)
