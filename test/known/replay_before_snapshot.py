# Expected failure: the node waits: .*OfferSnapshot returned REJECT
"""A stopped node's external application is emptied, and peers prune its next block. The application restores snapshots only
while it is empty. CONTROL=1 deletes the node's data/ too.
"""
from harness.external import *

REJECT = 3


class EmptyOnlyApplication(Application):
    def answer_request(self, kind, request):
        return {1: REJECT} if kind == OFFER_SNAPSHOT and self.height > 0 else super().answer_request(kind, request)


def check_sync():
    network = create_network({"validator": 100})
    validator, node = network.nodes["validator"], network.add_node("follower")
    validator.set_config(retain_blocks=20)
    Application(validator)
    application = EmptyOnlyApplication(node)
    start_services([validator, node])
    require_within(lambda: node.get_height() >= 25, 90, "height 25")
    node.stop(signal.SIGTERM)
    require_within(lambda: validator.get_height() > 90, 90, "height 90")
    application.height = application.next_height = 0
    if IS_CONTROL:
        shutil.rmtree("follower/data")
    node.start()
    has_synced = wait_until(lambda: node.get_height() > 90, 30)
    return has_synced, "the node synced" if has_synced else f"the node waits: {node.query_rpc('status').get('problems')}"


run_check(check_sync)
