"""A chain of one validator, whose external application is behind a proxy, and whose first transaction's block is interrupted."""

import contextlib
import socket

from harness.external import *

TRANSACTION, WRONG_SEQUENCE_CODE = b"transfer", 32
FINAL_STATUSES = ("committed", "failed")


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
    """Keeps uncommitted state, as the Cosmos SDK does, so TRANSACTION fails in a second execution. The first calls interrupt_block."""

    interrupt_block, has_applied_transaction = None, False

    def answer_request(self, kind, request):
        response = super().answer_request(kind, request)
        if kind != FINALIZE_BLOCK or 1 not in request:
            return response
        code, self.has_applied_transaction = WRONG_SEQUENCE_CODE if self.has_applied_transaction else 0, True
        if len(self.transactions) == 1:
            self.interrupt_block()
        return response | {2: {1: code}}


class InterruptedChain:
    def __init__(self):
        self.network = create_network({"validator": 100})
        self.node = self.network.nodes["validator"]
        self.application = StatefulApplication(self.node)
        self.proxy = Proxy(self.application.server_address)
        self.node.set_config(proxy_app=f"tcp://127.0.0.1:{self.proxy.address[1]}")

    def run_until_exit(self, interrupt_block):
        """Submit TRANSACTION, call interrupt_block during its FinalizeBlock, and wait until the node has exited."""
        self.application.interrupt_block = interrupt_block
        self.proxy.start()
        self.network.start_chain(3, 60)
        require_within(lambda: self.application.transactions or submit_texts(self.node, TRANSACTION.decode()) == [0], 30, "the acceptance")
        require_within(lambda: not self.node.is_running(), 30, "the node's exit")

    def start_until_outcome(self):
        """Start the node, and return the status of TRANSACTION once it is final, or None once the node has rejected its execution."""
        def count_rejections():
            return Path("validator.log").read_text().count("may have executed the block on uncommitted state")

        rejection_count = count_rejections()
        self.node.start()
        wait_until(lambda: self.get_transaction_status() in FINAL_STATUSES or count_rejections() > rejection_count, 40)
        return status if (status := self.get_transaction_status()) in FINAL_STATUSES else None

    def get_transaction_status(self):
        with contextlib.suppress(OSError):
            return self.node.call_rpc("tx_status", tx=base64.b64encode(TRANSACTION).decode()).get("result", {}).get("status")
