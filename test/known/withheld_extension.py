# Expected failure: the chain stayed halted until the withholding validator returned
"""The signer of one of four validators is down, and another crashes between its precommit and its vote extension. The first
returns, so three quarters of the power run. The application requires an extension for each precommit of the last commit.
CONTROL=1 lets it accept any quorum of extensions.
"""
from harness.extensions import *

COMMIT_FLAG = 2


def encode_signers(commit, flag_number):
    """Return one digit for each validator: 1 if the commit lists it as present. flag_number is the field of its flag."""
    return bytes(b"01"[Request(vote).get(flag_number) == COMMIT_FLAG] for vote in Request(commit).list_values(2))


class ExtensionApplication(ExtendingApplication):
    """Proposes the validators of its extended commit. It rejects a proposal whose last commit has others."""

    rejection_count = 0

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL:
            return {1: b"%d:%s" % (request[5], encode_signers(request.get(3, b""), 5))}
        if kind == PROCESS_PROPOSAL:
            is_valid = IS_CONTROL or request[5] <= ENABLE_HEIGHT or request[1].endswith(encode_signers(request[2], 3))
            self.rejection_count += not is_valid
            return {1: ACCEPT if is_valid else REJECT}
        return super().answer_request(kind, request)


def check_resumption():
    clusters = [Cluster(name, [name], 1) for name in "abcd"]
    network = Network(clusters, dict.fromkeys("abcd", 10), parameters={"block_interval_ms": 300})
    applications = {name: ExtensionApplication(node) for name, node in network.nodes.items()}
    observer, withholder, signer, absent_signer = applications["a"], applications["c"], clusters[2].replicas[0], clusters[3].replicas[0]
    network.start_chain(8, 60)
    require_within(lambda: not network.wait_for_signatures("abcd", 10), 30, "the signatures of all keys")
    absent_signer.stop(signal.SIGTERM)
    require_within(lambda: network.wait_for_blocks(2, 10), 30, "two blocks of a bare quorum")
    withholder.wait_before_crash = lambda height: require_within(lambda: observer.height >= height, 20, f"block {height}", 0.05)
    withholder.failing_signer = signer
    require_within(lambda: not signer.is_running(), 40, "the signer's crash")
    height, observer.rejection_count = observer.height, 0
    require_within(lambda: applications["d"].height >= height, 30, f"block {height} at the node without a signer")
    absent_signer.start()
    require_within(lambda: observer.height > height or observer.rejection_count >= 3, 90, "a block or three rejections")
    if observer.height > height:
        return True, "the chain resumed"
    signer.start()
    if not wait_until(lambda: observer.height > height, 90):
        return False, "the return of the validator did not end the halt"
    return False, "the chain stayed halted until the withholding validator returned"


run_check(check_resumption, 300)
