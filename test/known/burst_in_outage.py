# Expected failure (race): the follower applied blocks \[.*\] s after
"""Two validators make up six late blocks in a burst, and are killed. A slow link delivers that burst to a follower.

CONTROL=1 delivers the same bytes together, at the end of the same period.
"""
import socket
import threading

from harness.native import *

REPLAY_DURATION_S = 4.2
is_buffering = threading.Event()
buffered_data = bytearray()


def copy_stream(source, destination, may_buffer):
    try:
        while data := source.recv(65536):
            if may_buffer and is_buffering.is_set():
                buffered_data.extend(data)
            else:
                destination.sendall(data)
    except OSError:
        pass


def check_commit_gate():
    clusters = [Cluster(name, [f"{name}-key"], 1) for name in ("first", "second")]
    network = Network(clusters, {"first-key": 101, "second-key": 100})
    validator = network.nodes["first-key"]
    listener = socket.create_server(("127.0.0.1", next(PORTS)))
    follower = Node("follower", [], flags=[f"--sentry={validator.address.split('@')[0]}@127.0.0.1:{listener.getsockname()[1]}"])
    network.start_chain(2)
    follower.start()
    downstream, upstream = listener.accept()[0], socket.create_connection(("127.0.0.1", validator.port))
    for arguments in ((downstream, upstream, False), (upstream, downstream, True)):
        threading.Thread(target=copy_stream, args=arguments, daemon=True).start()
    # The parity selects the proposer of the late block.
    require_within(lambda: follower.get_height() >= 11, 90, "height 11 at the follower", 0.02)

    # Each signer is paused for less than its connection timeout, so both validators keep stating that they can vote.
    second_signer, first_signer = (cluster.replicas[0] for cluster in clusters)
    time.sleep(0.5)
    first_signer.send_signal(signal.SIGSTOP)
    time.sleep(2.8)
    second_signer.send_signal(signal.SIGSTOP)
    first_signer.send_signal(signal.SIGCONT)
    time.sleep(2.8)
    is_buffering.set()
    second_signer.send_signal(signal.SIGCONT)
    burst_height = follower.get_height() + 5
    wait_until(lambda: validator.get_height() >= burst_height, 1, 0.02)
    stop_services(network.list_services())

    outage_time, height, commit_times_s, sent_bytes = time.monotonic(), follower.get_height(), [], 0
    while (elapsed_s := time.monotonic() - outage_time) < REPLAY_DURATION_S + 2:
        fraction = min(1, 0.4 + 0.6 * elapsed_s / REPLAY_DURATION_S)
        due_bytes = int(len(buffered_data) * (int(fraction) if IS_CONTROL else fraction))
        try:
            downstream.sendall(buffered_data[sent_bytes:due_bytes])
        except OSError:
            pass
        sent_bytes = due_bytes
        if (new_height := follower.get_height()) > height:
            height = new_height
            commit_times_s.append(round(elapsed_s, 1))
        time.sleep(0.05)
    return max(commit_times_s, default=0) <= 2.7, f"the follower applied blocks {commit_times_s} s after all validators were killed"


run_check(check_commit_gate)
