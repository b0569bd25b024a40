"""Replica b is cut off from a precommit, and accepts a prevote for another block. The key then has no prevote in that round.

Privval sockets stand for the nodes. CONTROL=1 omits the request during the partition.
"""
from harness.external import encode_protobuf
from harness.partition import *


def check_lock():
    cluster, listeners = Cluster(), {}
    public_key = cluster.generate_key()
    for name in "ab":
        listeners[name] = socket.create_server(f"{name}.sock", family=socket.AF_UNIX)
        cluster.run_admin("signer", "attach", "--key", "validator", "--replica", name, "--privval", f"unix://{os.getcwd()}/{name}.sock")

    def request_vote(connection, vote_type, round_number, block, timeout_s=15):
        vote = {1: vote_type, 2: 1, 3: round_number, 4: {1: block * 32, 2: {1: 1, 2: block * 32}}, 5: {1: int(time.time())},
                6: bytes.fromhex(compute_address(public_key)), 7: 1}
        request = encode_protobuf({3: {1: vote, 2: CHAIN_ID.encode()}})
        connection.settimeout(timeout_s)
        with contextlib.suppress(OSError, EOFError), connection, connection.makefile("rb") as stream:
            connection.sendall(encode_varint(len(request)) + request)
            return decode_vote(stream.read(read_varint(stream)), 4)

    def request_locked_prevote():
        listeners["b"].settimeout(5)
        with contextlib.suppress(socket.timeout):
            return request_vote(listeners["b"].accept()[0], PREVOTE, 1, b"X")

    primary, standby = (listeners[name].accept()[0] for name in "ab")
    start_partition(1, [get_replica_endpoint(cluster, name) for name in "aw"], [get_replica_endpoint(cluster, "b")])
    if not request_vote(primary, PRECOMMIT, 0, b"X"):
        return True, "the partition prevented the precommit"
    if not IS_CONTROL:
        request_vote(standby, PREVOTE, 1, b"Y", timeout_s=0.5)
    standby.close()
    end_partition(1)
    time.sleep(3)
    cluster.kill_replicas("w")
    cluster.start_replicas("w")
    if not wait_until(request_locked_prevote, 15):
        return False, "the key has no prevote in round 1"
    return True, "the key prevoted its locked block"


run_check(check_lock)
