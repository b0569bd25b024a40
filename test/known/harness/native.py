"""Starts a Haltsafe chain with several signer clusters from the documented commands, as separate processes."""

import gzip
import re

from harness.process import *

FIRST_RELEASE = "229d78f"
GROUP_IDS = itertools.count(20000)
HALTSAFE = BIN_DIRECTORY / "haltsafe"


def select_binary(name):
    """Make later commands and starts use a release's commit hash, or "haltsafe" for this tree."""
    global HALTSAFE
    HALTSAFE = BIN_DIRECTORY / name


def run_haltsafe(*arguments, check=True):
    result = subprocess.run([HALTSAFE, *map(str, arguments)], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if check and result.returncode:
        raise RuntimeError(f"haltsafe {arguments} exited with {result.returncode}: {result.stdout[-800:]} {result.stderr[-800:]}")
    return result


def start_haltsafe(log_name, *arguments, prefix=(), group=None):
    with open(f"{log_name}.log", "a") as log_file:
        process = subprocess.Popen([*prefix, HALTSAFE, *map(str, arguments)], stdout=log_file, stderr=log_file,
                                   stdin=subprocess.DEVNULL, group=group)
    started_processes.append(process)
    return process


def create_account(name):
    return json.loads(run_haltsafe("tx", "keygen", "--key-file", f"{name}.json", "--unencrypted", "--json").stdout)["address"]


class Service:
    """A restartable process. Its group ID identifies its connections to nftables."""

    process = None

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number):
        if self.is_running():
            self.process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        self.send_signal(number)
        if self.process:
            self.process.wait()


# Commands run with group ID 0, and listen on no port.
ADMINISTRATOR = Service()
ADMINISTRATOR.group_id, ADMINISTRATOR.port = 0, 1


def stop_services(services, number=signal.SIGKILL):
    for service in services:
        service.send_signal(number)
    for service in services:
        if service.process:
            service.process.wait()


def start_services(services):
    for service in services:
        if not service.is_running():
            service.start()


class Replica(Service):
    def __init__(self, home, port):
        self.home, self.port, self.group_id = home, port, next(GROUP_IDS)
        self.name = home.replace("/", "-")

    def start(self, *flags, prefix=()):
        self.process = start_haltsafe(self.name, "signer", "start", "--home", self.home, *flags, prefix=prefix, group=self.group_id)


class Cluster:
    def __init__(self, name, key_names=(), replica_count=3, operator=None):
        self.name, self.admin_home = name, f"{name}/admin"
        self.replicas = [Replica(f"{name}/{letter}", next(PORTS)) for letter in "abw"[:replica_count]]
        flags = [f"--{'witness' if replica.home[-1] == 'w' else 'replica'}={replica.home[-1]}=127.0.0.1:{replica.port}"
                 for replica in self.replicas]
        if HALTSAFE.name != FIRST_RELEASE:
            flags.append(f"--operator={operator or name}")
        run_haltsafe("signer", "init", "--dir", name, "--name", name, *flags)
        start_services(self.replicas)
        self.run_admin("signer", "status", "--wait", "30s")
        self.public_keys = {}
        if key_names:
            self.generate_keys(key_names)

    def restart_replicas(self, *replicas):
        for replica in replicas:
            replica.stop(signal.SIGTERM)
            replica.start()
            self.run_admin("signer", "status", "--wait", "10s", check=False)

    def generate_keys(self, key_names):
        result = self.run_admin("key", "generate", *key_names, "--chain-id", CHAIN_ID, "--json")
        self.public_keys |= {key["name"]: key["pub_key"] for key in json.loads(result.stdout)["keys"]}

    def run_admin(self, *arguments, check=True):
        return run_haltsafe(*arguments, "--home", self.admin_home, check=check)

    def get_status_text(self):
        result = self.run_admin("signer", "status", "--all", check=False)
        return result.stdout + result.stderr

    def get_status(self):
        return json.loads(self.run_admin("signer", "status", "--json", check=False).stdout or "{}")


class Node(Service):
    def __init__(self, home, seeds, cluster=None, key_name=None, is_standby=False, flags=()):
        self.home = self.name = home
        self.key_name, self.port, self.rpc, self.group_id = key_name, next(PORTS), f"127.0.0.1:{next(PORTS)}", next(GROUP_IDS)
        run_haltsafe("node", "init", "--home", home, "--genesis", "genesis.json", "--p2p", f"127.0.0.1:{self.port}", "--rpc", self.rpc,
                     "--moniker", home, *(f"--seed={seed}" for seed in seeds), *(["--standby"] if is_standby else []), *flags)
        if cluster:
            cluster.run_admin("signer", "credential", "issue", home, "--key", key_name, "--node-home", home)
        self.address = run_haltsafe("node", "address", "--home", home).stdout.strip()

    def set_config(self, **settings):
        path = Path(self.home, "config/node.toml")
        for name, value in settings.items():
            text, match_count = re.subn(rf"(?m)^\s*{name} = .*$", f"{name} = {json.dumps(value)}", path.read_text())
            if match_count != 1:
                raise RuntimeError(f"{path} has {match_count} keys named {name}, expected 1")
            path.write_text(text)

    def start(self, *flags):
        self.process = start_haltsafe(self.name, "node", "start", "--home", self.home, *flags, group=self.group_id)

    def query_rpc(self, path):
        return json.load(OPENER.open(f"http://{self.rpc}/{path}", timeout=1))["result"]

    def call_rpc(self, method, **parameters):
        """Return the whole JSON-RPC response."""
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
        return json.load(OPENER.open(f"http://{self.rpc}/", body, timeout=15))

    def get_height(self):
        try:
            return int(self.query_rpc("status")["sync_info"]["latest_block_height"])
        except (OSError, KeyError, ValueError):
            return -1

    def get_status_text(self):
        result = run_haltsafe("node", "status", "--node", self.rpc, check=False)
        return result.stdout + result.stderr


class Network:
    """powers maps key names to genesis power. Each key gets a node with its name, and standby_keys get NAME-standby too."""

    def __init__(self, clusters, powers, standby_keys=(), parameters=None, application_parameters=None):
        self.clusters, self.nodes = clusters, {}
        self.public_keys = {name: key for cluster in clusters for name, key in cluster.public_keys.items()}
        self.owner = create_account("owner")
        run_haltsafe("genesis", "create", "genesis.json", "--chain-id", CHAIN_ID, "--account", f"{self.owner}=1000000000000000",
                     *(f"--validator={name}:{self.public_keys[name]}:{power}:{self.owner}" for name, power in powers.items()))
        genesis = json.loads(Path("genesis.json").read_text())
        genesis["params"].update(parameters or {})
        genesis["app_state"].setdefault("params", {}).update(application_parameters or {})
        Path("genesis.json").write_text(json.dumps(genesis))
        for cluster in clusters:
            if cluster.public_keys and HALTSAFE.name != FIRST_RELEASE:
                cluster.run_admin("signer", "pin", "--genesis", "genesis.json")
            for key_name in cluster.public_keys:
                self.add_node(key_name, cluster, key_name)
                if key_name in standby_keys:
                    self.add_node(f"{key_name}-standby", cluster, key_name, True)

    def add_node(self, home, cluster=None, key_name=None, is_standby=False):
        self.nodes[home] = Node(home, [node.address for node in self.nodes.values()][-6:], cluster, key_name, is_standby)
        return self.nodes[home]

    def list_nodes(self, *key_names):
        return [node for node in self.nodes.values() if not key_names or node.key_name in key_names]

    def list_services(self):
        return self.list_nodes() + [replica for cluster in self.clusters for replica in cluster.replicas]

    def start_chain(self, height=6, timeout_s=90):
        start_services(self.list_nodes())
        if not wait_until(lambda: self.get_height() >= height, timeout_s):
            raise RuntimeError(f"the chain did not reach height {height} within {timeout_s} s")

    def get_highest_node(self):
        return max((node for node in self.nodes.values() if node.is_running()), key=Node.get_height)

    def get_height(self):
        return max((node.get_height() for node in self.nodes.values() if node.is_running()), default=-1)

    def wait_for_blocks(self, block_count, timeout_s):
        target_height = self.get_height() + block_count
        return wait_until(lambda: self.get_height() >= target_height, timeout_s)

    def list_signers(self, height, node=None):
        """Return the names of the keys whose precommit is in the commit of height."""
        try:
            entries = (node or self.get_highest_node()).query_rpc(f"commit?height={height}")["signed_header"]["commit"]["signatures"]
        except (OSError, KeyError, ValueError):
            return set()
        addresses = {entry["validator_address"] for entry in entries if entry["block_id_flag"] == 2}
        return {name for name, key in self.public_keys.items() if compute_address(key) in addresses}

    def wait_for_signatures(self, key_names, timeout_s):
        """Return the subset of key_names that signs no new block within timeout_s."""
        wait_until(lambda: self.get_height() >= 0, 10)
        first_height, missing = self.get_height() + 2, set(key_names)

        def update_missing():
            node = self.get_highest_node()
            if (height := node.get_height() - 1) >= first_height:
                missing.difference_update(self.list_signers(height, node))
            return not missing

        wait_until(update_missing, timeout_s, 0.4)
        return missing

    def send_transaction(self, *arguments, account_name="owner", check=True):
        flags = ["--key-file", f"{account_name}.json", "--node", self.get_highest_node().rpc, "--json"]
        return json.loads(run_haltsafe("tx", *arguments, *flags, check=check).stdout)

    def query_state(self, *arguments):
        return json.loads(run_haltsafe("query", *arguments, "--node", self.get_highest_node().rpc, "--json").stdout)

    def get_address(self, key_name):
        return compute_address(self.public_keys[key_name])


def set_partitions(pairs):
    """Drop all packets between the two services of each pair, and restore every other link. Call it once before any start."""
    rules = "".join(f"ct mark {client.group_id} tcp dport {server.port} drop\nct mark {client.group_id} tcp sport {server.port} drop\n"
                    for pair in pairs for client, server in (pair, pair[::-1]))
    marks = ", ".join(f"{group_id} : {group_id}" for group_id in range(20000, 20100))
    script = ("flush ruleset\ntable inet faults {\nchain output {\ntype filter hook output priority 0;\n"
              f"tcp flags syn / syn,ack ct mark set meta skgid map {{ {marks} }}\n}}\n"
              f"chain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def read_journal_records(root="."):
    for path in Path(root).glob("**/journal/*"):
        for line in path.read_bytes().split(b"\n"):
            try:
                records = json.loads(gzip.decompress(base64.b64decode(line.partition(b"\t")[2])))
            except (ValueError, EOFError, OSError):
                continue
            for record in records:
                yield path.parent.parent, record


def find_double_signatures():
    """Return {(key name, slot): {block: replica homes}} for each slot that the replicas' journals show with two blocks."""
    slots = {}
    for home, record in read_journal_records():
        if record["kind"] == "signed":
            slot, _, block = record["detail"].partition(" ")
            for key_name in record["keys"]:
                slots.setdefault((key_name, slot), {}).setdefault(block, set()).add(str(home))
    return {slot: blocks for slot, blocks in slots.items() if len(blocks) > 1}
