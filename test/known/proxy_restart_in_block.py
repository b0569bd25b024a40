# Expected failure (race): the transaction took effect, and its status is failed
"""A proxy between a node and its application restarts during FinalizeBlock. The application keeps that block's uncommitted
state, as the Cosmos SDK does, and fails the transaction in a second execution. CONTROL=1 discards that state, as a restart does.
"""
import contextlib
import socket

from harness.external import *

TRANSACTION, WRONG_SEQUENCE_CODE = b"transfer", 32


class Proxy:
    def __init__(self, target_address):
        self.address, self.target_address = ("127.0.0.1", next(PORTS)), target_address

    def start(self):
        self.sockets = [socket.create_server(self.address)]
        threading.Thread(target=self.accept_connections, args=(self.sockets[0],), daemon=True).start()

    def stop(self):
        for open_socket in self.sockets:
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)
        self.sockets[0].close()

    def accept_connections(self, listener):
        with contextlib.suppress(OSError):
            while pair := (listener.accept()[0], socket.create_connection(self.target_address)):
                self.sockets += pair
                for direction in (pair, pair[::-1]):
                    threading.Thread(target=forward_bytes, args=direction, daemon=True).start()


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)


class StatefulApplication(Application):
    proxy, has_applied_transaction = None, False

    def answer_request(self, kind, request):
        response = super().answer_request(kind, request)
        if kind != FINALIZE_BLOCK or 1 not in request:
            return response
        code, self.has_applied_transaction = WRONG_SEQUENCE_CODE if self.has_applied_transaction else 0, True
        if len(self.transactions) == 1:
            self.proxy.stop()
        return response | {2: {1: code}}


def check_outcome():
    network = create_network({"validator": 100})
    node = network.nodes["validator"]
    application = StatefulApplication(node)
    application.proxy = proxy = Proxy(application.server_address)
    node.set_config(proxy_app=f"tcp://127.0.0.1:{proxy.address[1]}")
    proxy.start()
    network.start_chain(3, 60)
    require_within(lambda: application.transactions or submit_texts(node, TRANSACTION.decode()) == [0], 30, "the acceptance")
    require_within(lambda: not node.is_running(), 30, "the node's exit")
    if IS_CONTROL:
        application.has_applied_transaction = False
    proxy.start()
    node.start()

    def get_status():
        with contextlib.suppress(OSError):
            return node.call_rpc("tx_status", tx=base64.b64encode(TRANSACTION).decode()).get("result", {}).get("status")

    if wait_until(lambda: get_status() == "failed", 10):
        return False, "the transaction took effect, and its status is failed"
    return True, f"the status is {get_status()}"


run_check(check_outcome, 150)
