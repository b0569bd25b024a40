"""Runs Haltsafe nodes with a minimal external application, whose only state is its height. A block has at most one transaction."""

import socketserver
import threading

from harness.native import *
from harness.stock import decode_protobuf, encode_varint, read_varint

SNAPSHOT_INTERVAL = 10
INFO, INIT_CHAIN, COMMIT, LIST_SNAPSHOTS, OFFER_SNAPSHOT, LOAD_CHUNK, APPLY_CHUNK = 3, 5, 11, 12, 13, 14, 15
PREPARE_PROPOSAL, PROCESS_PROPOSAL, FINALIZE_BLOCK = 16, 17, 20


def encode_protobuf(fields):
    encoded = b""
    for number, value in fields.items():
        if isinstance(value, int):
            encoded += encode_varint(number << 3) + encode_varint(value)
        else:
            content = encode_protobuf(value) if isinstance(value, dict) else value
            encoded += encode_varint(number << 3 | 2) + encode_varint(len(content)) + content
    return encoded


class Connection(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        try:
            while True:
                (kind, request), = decode_protobuf(self.rfile.read(read_varint(self.rfile))).items()
                response = encode_protobuf({kind + 1: self.server.answer_request(kind, decode_protobuf(request))})
                self.wfile.write(encode_varint(len(response)) + response)
        except (EOFError, OSError):
            return


class Application(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, node, event_type=b"authentic"):
        super().__init__(("127.0.0.1", next(PORTS)), Connection)
        self.height = self.next_height = 0
        self.event_type, self.transaction_heights = event_type, set()
        node.set_config(proxy_app=f"tcp://127.0.0.1:{self.server_address[1]}")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and 2 in request:
            return {1: request[2]}
        if kind == FINALIZE_BLOCK:
            self.next_height = request[5]
            if 1 in request:
                self.transaction_heights.add(self.next_height)
                return {2: {}, 5: b"hash"}
        elif kind == OFFER_SNAPSHOT:
            self.next_height = decode_protobuf(request[1])[1]
        elif kind in (COMMIT, APPLY_CHUNK):
            self.height = self.next_height
        snapshot_height = max(0, self.height - 1) // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL
        return {
            INFO: {4: self.height, 5: b"hash"}, INIT_CHAIN: {3: b"hash"}, PROCESS_PROPOSAL: {1: 1},
            FINALIZE_BLOCK: {1: {1: self.event_type}, 5: b"hash"}, COMMIT: {3: self.height},
            LIST_SNAPSHOTS: {1: {1: snapshot_height, 3: 1}}, OFFER_SNAPSHOT: {1: 1}, LOAD_CHUNK: {1: b"chunk"}, APPLY_CHUNK: {1: 1},
        }.get(kind, {})


def create_network(powers):
    return Network([Cluster("main", list(powers), 1)], powers, parameters={"block_interval_ms": 200})
