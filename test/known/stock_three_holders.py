"""With three key holders, b loses a split slot to c and a, and signs the winner. After the loss of a's log, the slot stays closed.

a is replaced, b crashes, and the key resumes. FINAL_STEP=migrate (default) then migrates the key. FINAL_STEP=resume restarts all
replicas and resumes again. CONTROL=1 keeps a's log. REPLICAS=abw runs two key holders, where a and w win and w is replaced
(or LOST_REPLICA). SIGNING_REPLICA=c keeps b partitioned, so that c signs its own vote and crashes. SIGNER_BINARY selects the release.
"""
from harness.partition import *

FINAL_STEP, REPLICA_NAMES = os.environ.get("FINAL_STEP", "migrate"), os.environ.get("REPLICAS", "abc")
SIGNING_REPLICA, BINARY = os.environ.get("SIGNING_REPLICA", "b"), os.environ.get("SIGNER_BINARY", "haltsafe")
WINNER, ACCEPTOR = "ca" if REPLICA_NAMES == "abc" else "aw"
LOST_REPLICA = os.environ.get("LOST_REPLICA", ACCEPTOR)


def drop_one_direction(table_index, source, destination):
    """Drop the packets from source to destination, both (log_name, port), whichever has opened the connection."""
    rules = f"ct mark {group_ids[source[0]]} tcp dport {destination[1]} drop\nct mark {group_ids[destination[0]]} tcp sport {source[1]} drop\n"
    script = f"table inet faults{table_index} {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def get_peer_endpoint(node):
    return node.home, node.p2p_port


def check_split():
    cluster = Cluster(replica_names=REPLICA_NAMES, binary=BINARY)
    settings = {"timeout_commit": "1s", "timeout_propose": "1s"}
    other, primary, standby = Node("other", **settings), Node("primary", True, **settings), Node("standby", True, **settings)
    nodes, public_key = [other, primary, standby], cluster.generate_key()
    write_genesis(nodes, {other.file_key: 60, public_key: 40})
    # The primary is isolated from the chain, and receives the first signature.
    attachments = [(primary, "b"), (standby, WINNER)] if SIGNING_REPLICA == "b" else [(primary, WINNER), (standby, "b")]
    for node, replica in attachments:
        cluster.attach_node(node, replica)
    other.start(uses_signer=False)
    primary.start(other)
    other.wait_for_blocks(2)
    standby.proxy.on_request = lambda _: time.sleep(0.1)
    standby.start(other)
    require_within(lambda: len(standby.proxy.votes) > 4, 60, "votes of the standby")

    def is_other_next_proposer():
        states = [node.query_rpc("consensus_state")["round_state"] for node in nodes]
        return (len({state["height/round/step"] for state in states}) == 1 and states[0]["height/round/step"].endswith("/0/1")
                and states[0]["proposer"]["address"] == compute_address(other.file_key))

    require_within(lambda: not is_other_next_proposer(), 60, "a turn of the key", 0.05)
    require_within(is_other_next_proposer, 60, "a turn of the other validator", 0.05)
    slot, has_fault_started, signatures = (other.get_height() + 1, 0, PREVOTE), threading.Event(), {}
    loser, winner, acceptor = (get_replica_endpoint(cluster, name) for name in ("b", WINNER, ACCEPTOR))

    def drop_packets(vote):
        if vote["slot"] == slot and not has_fault_started.is_set():
            start_partition(2, [loser], [winner, acceptor])
            has_fault_started.set()
            if SIGNING_REPLICA == "b":
                threading.Timer(0.5, end_partition, [2]).start()
                threading.Timer(0.08, drop_one_direction, [3, acceptor, winner]).start()

    def count_signatures():
        for node in nodes:
            with contextlib.suppress(OSError):
                for vote in node.list_round_votes(public_key):
                    if vote["slot"] == slot:
                        signatures.setdefault((vote["block"], vote["signature"]), set()).add(node.home)
        return len(signatures)

    def run_command(*arguments):
        result = cluster.run_admin(*arguments, check=False)
        print_log(*arguments[:2], result.returncode, result.stdout[-400:], result.stderr[-400:])
        return result.returncode == 0

    def resume_key():
        wait_until(lambda: "signer resume" in cluster.get_status_text(), 15, 1)
        require_within(lambda: run_command("signer", "resume", "--chain-id", CHAIN_ID, "--height", other.get_height()), 20, "a resume", 1)
        wait_until(lambda: count_signatures() > 1, 3)
        print_log("after the resume:", signatures)

    primary.proxy.on_request = drop_packets
    standby.proxy.on_request = lambda vote: vote["slot"] == slot and has_fault_started.wait(3)
    if SIGNING_REPLICA != "b":
        primary.proxy.on_response = lambda vote: vote["slot"] == slot and not signatures and cluster.kill_replicas(WINNER + ACCEPTOR)
    start_partition(1, [get_peer_endpoint(primary)], [get_peer_endpoint(other)])
    require_within(count_signatures, 15, "the first signature", 0.05)
    print_log(f"signatures of {slot} before the crash:", signatures, primary.proxy.errors[-1:])
    crashed_replicas = "".join({SIGNING_REPLICA, LOST_REPLICA})
    cluster.kill_replicas(crashed_replicas)
    time.sleep(1)
    end_partition(3 if SIGNING_REPLICA == "b" else 2)
    if not IS_CONTROL:
        shutil.rmtree(f"main/{LOST_REPLICA}")
        cluster.run_admin("signer", "replace", LOST_REPLICA, "--output", f"main/{LOST_REPLICA}")
    cluster.start_replicas(crashed_replicas)
    resume_key()
    if FINAL_STEP == "resume":
        cluster.kill_replicas(REPLICA_NAMES)
        cluster.start_replicas(REPLICA_NAMES)
        if other.get_height() < slot[0]:
            resume_key()
    else:
        target = Cluster("target", binary=BINARY)
        run_command("key", "migrate", "--to", "target/admin", "--prepare")
        for node, replica in (primary, "a"), (standby, "b"):
            target.attach_node(node, replica)
        run_command("key", "migrate", "--to", "target/admin", "--timeout", "30s")
    if not wait_until(lambda: count_signatures() > 1, 4):
        # A node repeats a refused request only after a restart.
        standby.stop()
        standby.start(other)
        wait_until(lambda: count_signatures() > 1, 12)
    print_log((cluster if FINAL_STEP == "resume" else target).get_status_text(), standby.proxy.errors[-2:])
    if len(signatures) > 1:
        return False, f"the slot has {len(signatures)} signatures: {signatures}"
    return other.get_height() >= slot[0], f"the slot has one signature, and the chain has no block {slot[0]}"


run_check(check_split)
