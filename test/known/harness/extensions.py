"""An external application with vote extensions."""

from harness.external import *

EXTEND_VOTE, VERIFY_EXTENSION, ENABLE_HEIGHT, ACCEPT, REJECT = 18, 19, 5, 1, 2


class ExtendingApplication(Application):
    """Extends votes from ENABLE_HEIGHT on. A set failing_signer crashes in the next ExtendVote, after wait_before_crash."""

    failing_signer = None

    def answer_request(self, kind, request):
        if kind == EXTEND_VOTE and self.failing_signer:
            self.wait_before_crash(request[2])
            self.failing_signer.stop()
            self.failing_signer = None
        if kind == EXTEND_VOTE:
            return {1: b"price"}
        if kind == VERIFY_EXTENSION:
            return {1: ACCEPT}
        response = super().answer_request(kind, request)
        if kind == FINALIZE_BLOCK and request[5] == 2:
            return response | {4: {5: {1: ENABLE_HEIGHT}}}
        return response
