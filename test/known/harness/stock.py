"""Runs a signer cluster with unmodified CometBFT nodes."""

import contextlib
import io
import re
import socket
import threading

from harness.process import *

PREVOTE, PRECOMMIT = 1, 2


def start_process(log_name, program, *arguments):
    with open(f"{log_name}.log", "a") as log_file:
        process = subprocess.Popen([BIN_DIRECTORY / program, *arguments], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    started_processes.append(process)
    return process


def kill_processes(*targets):
    for process in targets:
        process.kill()
    for process in targets:
        process.wait()


def run_program(program, *arguments, check=True):
    result = subprocess.run([BIN_DIRECTORY / program, *map(str, arguments)], capture_output=True, text=True, timeout=120)
    if check and result.returncode:
        raise RuntimeError(f"{program} {arguments[:2]} exited with {result.returncode}: {result.stderr.strip()}")
    return result


class Cluster:
    """A signer cluster. The replica named w is a witness."""

    def __init__(self, name="main", replica_names="abw", binary="haltsafe"):
        self.name, self.replica_names, self.binary, self.replicas = name, replica_names, binary, {}
        self.addresses = {replica: f"127.0.0.1:{next(PORTS)}" for replica in replica_names}
        self.metrics_addresses = {replica: f"127.0.0.1:{next(PORTS)}" for replica in replica_names}
        flags = [f"--{'witness' if replica == 'w' else 'replica'}={replica}={address}" for replica, address in self.addresses.items()]
        run_program(self.binary, "signer", "init", "--dir", name, "--name", name, *flags)
        self.start_replicas(replica_names)

    def start_replicas(self, replica_names):
        for replica in replica_names:
            self.replicas[replica] = start_process(
                f"{self.name}-{replica}", self.binary, "signer", "start", "--home", f"{self.name}/{replica}",
                "--listen", self.addresses[replica], "--metrics-listen", self.metrics_addresses[replica])

        def are_reachable():
            return all(replica["reachable"] for replica in self.get_status()["replicas"] if replica["name"] in replica_names)

        require_within(are_reachable, 40, f"replicas {replica_names} of {self.name}")

    def kill_replicas(self, replica_names):
        kill_processes(*(self.replicas[replica] for replica in replica_names))

    def run_admin(self, *arguments, check=True):
        return run_program(self.binary, *arguments, "--home", f"{self.name}/admin", check=check)

    def get_status(self):
        return json.loads(self.run_admin("signer", "status", "--json", check=False).stdout)

    def get_status_text(self):
        return self.run_admin("signer", "status", check=False).stdout

    def generate_key(self, name="validator", chain_id=CHAIN_ID):
        return json.loads(self.run_admin("key", "generate", name, "--chain-id", chain_id, "--stock", "--json").stdout)["keys"][0]["pub_key"]

    def attach_node(self, node, replica="a", *flags, name="validator"):
        self.run_admin("signer", "attach", "--key", name, "--replica", replica, "--privval", node.signer_address, "--rpc", node.url, *flags)

    def resume_chain(self, height, chain_id=CHAIN_ID, check=False):
        return self.run_admin("signer", "resume", "--chain-id", chain_id, "--height", height, check=check)


class Node:
    """An unmodified CometBFT process. With is_recorded, its privval connection passes through a PrivvalProxy."""

    def __init__(self, home, is_recorded=False, program="cometbft", **settings):
        run_program(program, "init", "--home", home)
        self.home, self.program, self.process = home, program, None
        self.p2p_port, self.rpc_port, self.privval_port = (next(PORTS) for _ in range(3))
        self.url = f"http://127.0.0.1:{self.rpc_port}"
        self.listen_address = self.signer_address = f"tcp://127.0.0.1:{self.privval_port}"
        if is_recorded:
            self.proxy = PrivvalProxy(f"{home}-proxy.sock", f"{home}.sock")
            self.listen_address, self.signer_address = (f"unix://{os.getcwd()}/{home}{suffix}.sock" for suffix in ("", "-proxy"))
        self.peer_address = f"{run_program(program, 'show-node-id', '--home', home).stdout.split()[-1]}@127.0.0.1:{self.p2p_port}"
        self.key_file, self.state_file = f"{home}/config/priv_validator_key.json", f"{home}/data/priv_validator_state.json"
        self.file_key = json.loads(Path(self.key_file).read_text())["pub_key"]["value"]
        self.set_config(**{"allow_duplicate_ip": True, "addr_book_strict": False, "pex": False, "timeout_commit": "500ms",
                           "peer_gossip_sleep_duration": "10ms", "flush_throttle_timeout": "10ms", **settings})

    def set_config(self, **settings):
        path = Path(self.home, "config/config.toml")
        text = path.read_text()
        for name, value in settings.items():
            text = re.sub(rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value)}", text)
        path.write_text(text)

    def start(self, *peers, uses_signer=True, application="kvstore"):
        Path(f"{self.home}.sock").unlink(missing_ok=True)
        self.process = start_process(
            self.home, self.program, "start", "--home", self.home, f"--proxy_app={application}",
            f"--p2p.laddr=tcp://127.0.0.1:{self.p2p_port}", f"--rpc.laddr=tcp://127.0.0.1:{self.rpc_port}",
            f"--priv_validator_laddr={self.listen_address if uses_signer else ''}",
            f"--p2p.persistent_peers={','.join(peer.peer_address for peer in peers)}")

    def stop(self):
        kill_processes(self.process)

    def query_rpc(self, path):
        return json.load(OPENER.open(f"{self.url}/{path}", timeout=3))["result"]

    def get_height(self):
        try:
            return int(self.query_rpc("status")["sync_info"]["latest_block_height"])
        except (OSError, KeyError):
            return -1

    def has_precommit(self, public_key, height):
        signatures = self.query_rpc(f"commit?height={height}")["signed_header"]["commit"]["signatures"]
        return any(entry["validator_address"] == compute_address(public_key) for entry in signatures)

    def is_key_signing(self, public_key, commit_count=3):
        """Return whether each of the last commit_count canonical commits has a precommit of public_key."""
        height = self.get_height()
        return height > commit_count and all(self.has_precommit(public_key, height - 1 - offset) for offset in range(commit_count))

    def wait_for_blocks(self, block_count, timeout_s=60):
        expected_height = max(self.get_height(), 0) + block_count
        require_within(lambda: self.get_height() >= expected_height, timeout_s, f"height {expected_height} at {self.home}", 0.05)

    def list_round_votes(self, public_key):
        """Return the votes of public_key in consensus_state, including those that a replica sent to the peer port."""
        pattern = rf"Vote{{\d+:{compute_address(public_key)[:12]} (\d+)/(\d+)/\w+\((\w+)\) (\w+) (\w+)"
        return [{"slot": (int(height), int(round_number), PREVOTE if step == "Prevote" else PRECOMMIT), "timestamp": "",
                 "block": block.lower() if int(block, 16) else "nil", "signature": signature.lower()}
                for height, round_number, step, block, signature in re.findall(pattern, json.dumps(self.query_rpc("consensus_state")))]


def write_genesis(nodes, powers, chain_id=CHAIN_ID, initial_height=1, edit_genesis=None):
    genesis = json.loads(Path(nodes[0].home, "config/genesis.json").read_text())
    validators = [{"pub_key": {"type": "tendermint/PubKeyEd25519", "value": key}, "power": str(power)} for key, power in powers.items()]
    genesis.update(chain_id=chain_id, initial_height=str(initial_height), validators=validators)
    if edit_genesis:
        edit_genesis(genesis)
    for node in nodes:
        Path(node.home, "config/genesis.json").write_text(json.dumps(genesis))


def start_chain(cluster, public_key, other, node):
    """Start a chain that does not need public_key, and wait until node signs with it."""
    write_genesis([other, node], {other.file_key: 999, public_key: 1})
    cluster.attach_node(node)
    other.start(uses_signer=False)
    node.start(other)
    require_within(lambda: other.is_key_signing(public_key), 90, "the first signatures")


def read_varint(stream):
    value = 0
    for shift in range(0, 70, 7):
        data = stream.read(1)
        if not data:
            raise EOFError
        value |= (data[0] & 127) << shift
        if data[0] < 128:
            break
    return value


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def iterate_fields(data):
    stream = io.BytesIO(data)
    while stream.tell() < len(data):
        tag, value = read_varint(stream), read_varint(stream)
        yield tag >> 3, stream.read(value) if tag & 7 == 2 else value


def decode_protobuf(data):
    return dict(iterate_fields(data))


def decode_vote(message, field_number):
    """Decode the vote of a privval message. field_number is 3 for a request and 4 for a response."""
    vote = decode_protobuf(decode_protobuf(decode_protobuf(message).get(field_number, b"")).get(1, b""))
    if 2 not in vote:
        return None
    timestamp = decode_protobuf(vote.get(5, b""))
    return {"slot": (vote[2], vote.get(3, 0), vote[1]), "block": decode_protobuf(vote[4]).get(1, b"").hex()[:12] or "nil",
            "timestamp": f"{timestamp.get(1, 0)}.{timestamp.get(2, 0):09}", "signature": vote.get(8, b"").hex()[:12],
            "time": time.monotonic()}


class PrivvalProxy:
    """Forwards privval messages, and records votes. on_request and on_response may sleep to add latency."""

    def __init__(self, listen_path, node_path):
        self.node_path, self.requests, self.votes, self.errors = node_path, [], [], []
        self.on_request = self.on_response = lambda vote: None
        self.listener = socket.create_server(listen_path, family=socket.AF_UNIX)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        for _ in range(100_000):
            signer_socket, node_socket = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            try:
                node_socket.connect(self.node_path)
            except OSError:
                signer_socket.close()
                node_socket.close()
                continue
            for arguments in ((node_socket, signer_socket, self.record_request), (signer_socket, node_socket, self.record_response)):
                threading.Thread(target=self.forward_messages, args=arguments, daemon=True).start()

    def forward_messages(self, source, destination, record_message):
        with contextlib.suppress(OSError, EOFError), source.makefile("rb") as stream:
            for _ in range(1_000_000):
                message = stream.read(read_varint(stream))
                message = record_message(message) or message
                destination.sendall(encode_varint(len(message)) + message)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def record_request(self, message):
        if vote := decode_vote(message, 3):
            self.requests.append(vote)
            self.on_request(vote)

    def record_response(self, message):
        if vote := decode_vote(message, 4):
            self.votes.append(vote)
            self.on_response(vote)
        elif error := decode_protobuf(decode_protobuf(message).get(4, b"")).get(2):
            self.errors.append(decode_protobuf(error).get(2, b"").decode())


def find_conflicts(votes):
    """Return, by slot, the votes of each slot that has more than one signature."""
    slots = {}
    for vote in votes:
        slots.setdefault(vote["slot"], {})[vote["signature"]] = (vote["block"], vote["timestamp"])
    return {slot: sorted(messages.values()) for slot, messages in slots.items() if len(messages) > 1}
