"""A node with 7 of 26 equal keys is down, so some heights reach round 3. One key's node is DELAY_MS (one way) from the others.

CONTROL=1 keeps that node running. LINK=signer delays the key's connection to its signer instead.
"""
import contextlib
import queue
import socket
import threading

from harness.native import *

DELAY_MS, BLOCK_COUNT = int(os.environ.get("DELAY_MS", 120)), int(os.environ.get("BLOCK_COUNT", 42))


class SharedNodeNetwork(Network):
    def add_node(self, *_):
        pass


def read_chunks(source, chunks):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            chunks.put((time.monotonic() + DELAY_MS / 1000, data))
    chunks.put((0, b""))


def write_chunks(destination, chunks):
    with contextlib.suppress(OSError):
        while (chunk := chunks.get())[1]:
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target_port):
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", target_port))
            for source, destination in (client, server), (server, client):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(target=read_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=write_chunks, args=(destination, chunks), daemon=True).start()


def start_proxy(target_port):
    port = next(PORTS)
    threading.Thread(target=accept_connections, args=(socket.create_server(("127.0.0.1", port)), target_port), daemon=True).start()
    return port


def delay_links(distant, nodes, replica):
    if os.environ.get("LINK") == "signer":
        path = Path("distant/config/signers/main.toml")
        path.write_text(path.read_text().replace(f":{replica.port}", f":{start_proxy(replica.port)}"))
        return
    rules = "".join(f"meta skgid {client.group_id} tcp dport {server.port} dnat to 127.0.0.1:{start_proxy(server.port)}\n"
                    for node in nodes if node is not distant for client, server in ((node, distant), (distant, node)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table ip delays {{\nchain output {{\ntype nat hook output priority -100;\n{rules}}}\n}}\n")


def check_commits():
    cluster = Cluster("main", [f"key-{index}" for index in range(26)], 1)
    names = sorted(cluster.public_keys, key=lambda name: compute_address(cluster.public_keys[name]))
    layout = {"stopped": names[:7], "first": names[7:25:2], "second": names[8:25:2], "distant": names[25:]}
    network = SharedNodeNetwork([cluster], dict.fromkeys(names, 10))
    for home, key_names in layout.items():
        Network.add_node(network, home, cluster, ",".join(key_names))
    observer, distant = network.nodes["first"], network.nodes["distant"]
    delay_links(distant, network.list_nodes(), cluster.replicas[0])
    network.start_chain(10, 60)
    require_within(lambda: network.list_signers(observer.get_height() - 1, observer) == set(names), 30, "a commit with all keys")
    if not IS_CONTROL:
        network.nodes["stopped"].stop()
    first_height = observer.get_height() + 3
    require_within(lambda: observer.get_height() > first_height + BLOCK_COUNT, 100, f"{BLOCK_COUNT} blocks")
    rounds = {height: observer.query_rpc(f"commit?height={height}")["signed_header"]["commit"]["round"]
              for height in range(first_height, first_height + BLOCK_COUNT)}
    missed = {height: round_number for height, round_number in rounds.items() if names[25] not in network.list_signers(height, observer)}
    print_log("rounds by height:", rounds)
    return not missed, f"the distant key missed {len(missed)} of {BLOCK_COUNT} blocks, with rounds {missed}"


run_check(check_commits, 170)
