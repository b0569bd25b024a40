# Expected failure (race): no block \d+ after the third replica's return
"""With three key holders, c is down while a and b split a slot. c returns with its log. No log is lost.

CONTROL=1 omits the partition of 0.6 s. SIGNER_BINARY selects the release, and REPLICAS=abw a witness in place of c.
"""
from harness.partition import *

BINARY, REPLICA_NAMES = os.environ.get("SIGNER_BINARY", "haltsafe"), os.environ.get("REPLICAS", "abc")


def check_split():
    # Later releases add no CometBFT key to three key holders.
    cluster = Cluster(replica_names=REPLICA_NAMES, binary="a30c9c97")
    other, primary, standby = Node("other"), Node("primary", True), Node("standby", True)
    public_key = cluster.generate_key()
    write_genesis([other, primary, standby], {other.file_key: 60, public_key: 40})
    cluster.attach_node(primary, "a")
    cluster.attach_node(standby, "b")
    other.start(uses_signer=False)
    primary.start(other)
    other.wait_for_blocks(2)
    for cluster.binary in "7df23c41", BINARY:
        for name in REPLICA_NAMES:
            cluster.kill_replicas(name)
            cluster.start_replicas(name)
            require_within(lambda: not cluster.get_status()["keys"][0].get("fences"), 60, f"the upgrade of {name}")
            other.wait_for_blocks(2)
    standby.proxy.on_request = lambda _: time.sleep(0.05)
    standby.start(other)
    require_within(lambda: len(standby.proxy.votes) > 4, 60, "votes of the standby")
    cluster.kill_replicas(REPLICA_NAMES[2])
    other.wait_for_blocks(2)
    slot, has_fault_started = (other.get_height() + 2, 0, PREVOTE), threading.Event()

    def drop_packets(vote):
        if vote["slot"] == slot and not has_fault_started.is_set():
            if not IS_CONTROL:
                start_partition(1, *([get_replica_endpoint(cluster, name)] for name in "ab"))
                threading.Timer(float(os.environ.get("PARTITION_S", 0.6)), end_partition, [1]).start()
            has_fault_started.set()

    def synchronize_request(vote):
        if vote["slot"] == slot and not has_fault_started.is_set():
            time.sleep(0.02)
            standby.process.send_signal(signal.SIGCONT)
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait(2)

    # The standby cannot prevote a proposal that the blocked primary has not sent, so the other validator must propose.
    def is_other_next_proposer():
        state = other.query_rpc("consensus_state")["round_state"]
        return state["height/round/step"].endswith("/0/1") and state["proposer"]["address"] == compute_address(other.file_key)

    require_within(lambda: not is_other_next_proposer(), 30, "a turn of the key", 0.02)
    require_within(is_other_next_proposer, 30, "a turn of the other validator", 0.02)
    slot = (other.get_height() + 1, 0, PREVOTE)
    barrier = threading.Barrier(2, lambda: drop_packets({"slot": slot}))
    primary.proxy.on_request = standby.proxy.on_request = synchronize_request
    # A short pause gives the two prevotes different timestamps.
    time.sleep(0.2)
    standby.process.send_signal(signal.SIGSTOP)
    if not wait_until(has_fault_started.is_set, 10):
        return True, f"the nodes did not request {slot} together"
    time.sleep(2)
    print_log("slot", slot, "height", other.get_height())
    if not IS_CONTROL and other.get_height() >= slot[0]:
        return True, f"the replicas did not split {slot}"

    def wait_for_commit(step, timeout_s):
        has_committed = wait_until(lambda: other.get_height() >= slot[0], timeout_s)
        print_log(step, f"{has_committed=}", cluster.get_status_text(), primary.proxy.errors[-1:])
        return has_committed

    def restart_nodes():
        for node in primary, standby:
            node.stop()
            node.start(other)

    def resume_key():
        cluster.kill_replicas(REPLICA_NAMES)
        cluster.start_replicas(REPLICA_NAMES)
        require_within(lambda: cluster.resume_chain(other.get_height()).returncode == 0, 120, "a resume", 1)

    def export_key():
        primary.stop()
        standby.stop()
        os.remove(primary.key_file)
        arguments = ["key", "export", "validator", "--format", "cometbft", "--key-file", primary.key_file, "--state-file", primary.state_file]
        require_within(lambda: cluster.run_admin(*arguments, check=False).returncode == 0, 120, "an export", 1)
        print_log(Path(primary.state_file).read_text())
        primary.start(other, uses_signer=False)

    steps = [("the third replica's return", lambda: cluster.start_replicas(REPLICA_NAMES[2]), 32), ("a restart of the nodes", restart_nodes, 8),
             ("a resume", resume_key, 8), ("a resume and a restart of the nodes", restart_nodes, 10), ("an export", export_key, 15)]
    for index, (step, run_step, timeout_s) in enumerate(steps):
        run_step()
        if wait_for_commit(step, timeout_s):
            return index == 0, f"block {slot[0]} committed after {step}"
    run_shell("grep -iE 'panic|failed signing' primary.log | tail -2 | cut -c1-300", check=False)
    return False, f"no block {slot[0]} after the third replica's return, node restarts, a resume and an export"


run_check(check_split)
