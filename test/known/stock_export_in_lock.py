"""The only node with the locked block is lost. The manual's remedy, a move to a key file, leaves the chain halted if the
standby is stopped before a substituted prevote has reached its peer port. CONTROL=1 lets that prevote arrive.

A privval socket stands for the lost primary.
"""
from harness.external import encode_protobuf
from harness.stock import *


def check_export():
    cluster, other, standby = Cluster(), Node("other"), Node("standby", True)
    public_key = cluster.generate_key()
    write_genesis([other, standby], {other.file_key: 3, public_key: 2})
    with socket.create_server("primary.sock", family=socket.AF_UNIX) as listener:
        cluster.run_admin("signer", "attach", "--key", "validator", "--replica", "b", "--privval", f"unix://{os.getcwd()}/primary.sock")
        with listener.accept()[0] as connection, connection.makefile("rb") as stream:
            for vote_type in PREVOTE, PRECOMMIT:
                vote = {1: vote_type, 2: 1, 4: {1: b"X" * 32, 2: {1: 1, 2: b"X" * 32}}, 5: {1: int(time.time())},
                        6: bytes.fromhex(compute_address(public_key)), 7: 1}
                request = encode_protobuf({3: {1: vote, 2: CHAIN_ID.encode()}})
                connection.sendall(encode_varint(len(request)) + request)
                stream.read(read_varint(stream))
    cluster.attach_node(standby)
    has_requested = threading.Event()

    def pause_standby(vote):
        if vote["slot"] == (1, 2, PREVOTE):
            if not IS_CONTROL:
                standby.process.send_signal(signal.SIGSTOP)
            has_requested.set()

    standby.proxy.on_request = pause_standby
    other.start(uses_signer=False)
    standby.start(other)
    require_within(has_requested.is_set, 60, "the request in round 2", 0.05)
    time.sleep(3 if IS_CONTROL else 1)
    print_log([(vote["slot"], vote["block"]) for vote in other.list_round_votes(public_key)], cluster.get_status_text())
    standby.stop()
    Path(standby.key_file).unlink()
    cluster.run_admin("key", "export", "validator", "--format=cometbft", "--key-file", standby.key_file, "--state-file", standby.state_file)
    cluster.run_admin("signer", "detach", "--key", "validator")
    print_log(Path(standby.state_file).read_text())
    standby.start(other, uses_signer=False)
    has_resumed = wait_until(lambda: other.get_height() > 2, 60)
    print_log([(vote["slot"], vote["block"]) for vote in other.list_round_votes(public_key)])
    run_shell("grep -i 'failed signing' standby.log | tail -n 2 | cut -c1-300")
    return has_resumed, f"has_resumed={has_resumed} within 60 s of the move to a key file"


run_check(check_export)
