"""The only node of the validators is lost, and the operator gives their keys to a follower that has every block. The application
requires a quorum of vote extensions, as ValidateVoteExtensions of the Cosmos SDK does. CONTROL=1 leaves vote extensions disabled.
"""
from harness.external import *

EXTEND_VOTE, VERIFY_EXTENSION, ENABLE_HEIGHT, ACCEPT, REJECT = 18, 19, 5, 1, 2


class ExtensionApplication(Application):
    def answer_request(self, kind, request):
        if kind == EXTEND_VOTE:
            return {1: b"price"}
        if kind == VERIFY_EXTENSION:
            return {1: ACCEPT}
        if kind == PREPARE_PROPOSAL:
            votes = [Request(vote) for vote in Request(request.get(3, b"")).list_values(2)]
            return {1: b"%d has %d extensions" % (request[5], sum(4 in vote for vote in votes))}
        if kind == PROCESS_PROPOSAL:
            return {1: REJECT if not IS_CONTROL and request[5] > ENABLE_HEIGHT and request[1].endswith(b" 0 extensions") else ACCEPT}
        response = super().answer_request(kind, request)
        if kind == FINALIZE_BLOCK and request[5] == 2 and not IS_CONTROL:
            return response | {4: {5: {1: ENABLE_HEIGHT}}}
        return response


def check_resumption():
    network = create_network({"validator": 100})
    validator, follower = network.nodes["validator"], network.add_node("follower")
    applications = [ExtensionApplication(node) for node in (validator, follower)]
    network.start_chain(15, 60)
    validator.stop(signal.SIGTERM)
    validator.start("--halt-height", applications[0].height + 10)
    require_within(lambda: "halt_height" in validator.get_status_text() and follower.get_height() == applications[0].height, 60, "equal heights")
    height = applications[0].height
    stop_services([validator, follower], signal.SIGTERM)
    network.clusters[0].run_admin("signer", "credential", "issue", "follower", "--key", "validator", "--node-home", "follower")
    follower.start()
    has_resumed = wait_until(lambda: follower.get_height() > height + 1, 90)
    return bool(has_resumed), f"the chain has advanced from height {height} to {follower.get_height()}"


run_check(check_resumption, 300)
