"""With an external application, a client sends a burst, and PrepareProposal omits all of it.
Another node then accepts a write. CONTROL=1 sends no burst."""
from harness.external import *

BURST_COUNT, TIMEOUT_BLOCKS = 20, 20


class FilteringConnection(Connection):
    """PrepareProposal returns the first transaction that is not time-locked."""

    def handle(self):
        try:
            while True:
                (kind, request), = decode_protobuf(self.rfile.read(read_varint(self.rfile))).items()
                fields = [(number, value) for number, value in iterate_fields(request)
                          if not (kind == PREPARE_PROPOSAL and number == 2 and value.startswith(b"locked"))]
                response = encode_protobuf({kind + 1: self.server.answer_request(kind, dict(reversed(fields)))})
                self.wfile.write(encode_varint(len(response)) + response)
        except (EOFError, OSError):
            return


def check_commit():
    network = create_network({"validator": 10})
    validator, follower = network.nodes["validator"], network.add_node("follower")
    for node in (follower, validator):
        application = Application(node)
        application.RequestHandlerClass = FilteringConnection
    network.start_chain()
    if not IS_CONTROL:
        submit_texts(validator, *(f"locked {index}".ljust(50_000) for index in range(BURST_COUNT)))
    require_within(lambda: submit_texts(follower, f"write {time.time_ns()}") == [0], 120, "the acceptance of a write")
    last_height = application.height + TIMEOUT_BLOCKS
    require_within(lambda: application.transactions or application.height >= last_height, 120, f"height {last_height}")
    has_committed = bool(application.transactions)
    return has_committed, "the write committed" if has_committed else f"{TIMEOUT_BLOCKS} blocks were empty despite an accepted write"


run_check(check_commit)
