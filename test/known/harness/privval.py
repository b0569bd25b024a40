"""Privval sockets that stand for CometBFT nodes."""

from harness.external import encode_protobuf
from harness.stock import *


def attach_socket(cluster, replica):
    listener = socket.create_server(f"{replica}.sock", family=socket.AF_UNIX)
    cluster.run_admin("signer", "attach", "--key", "validator", "--replica", replica, "--privval", f"unix://{os.getcwd()}/{replica}.sock")
    return listener


def request_vote(connection, public_key, vote_type, round_number, block, timeout_s=15):
    """Return the signed vote of height 1, or None, and close connection."""
    vote = {1: vote_type, 2: 1, 3: round_number, 4: {1: block * 32, 2: {1: 1, 2: block * 32}}, 5: {1: int(time.time())},
            6: bytes.fromhex(compute_address(public_key)), 7: 1}
    request = encode_protobuf({3: {1: vote, 2: CHAIN_ID.encode()}})
    connection.settimeout(timeout_s)
    with contextlib.suppress(OSError, EOFError), connection, connection.makefile("rb") as stream:
        connection.sendall(encode_varint(len(request)) + request)
        return decode_vote(stream.read(read_varint(stream)), 4)
