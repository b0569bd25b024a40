"""An archive holds the first blocks, and then has a gap that no peer can fill. A new node's external application restores
snapshots only while it is empty, and otherwise returns REJECT, as abci.md asks.

CONTROL=1 stops the archive before the new node starts.
"""
from harness.external import *

REJECT = 3


class EmptyOnlyApplication(Application):
    def answer_request(self, kind, request):
        return {1: REJECT} if kind == OFFER_SNAPSHOT and self.height > 0 else super().answer_request(kind, request)


def check_sync():
    network = create_network({"validator": 100})
    validator, archive, node = network.nodes["validator"], network.add_node("archive"), network.add_node("new")
    for member in (validator, node):
        member.set_config(retain_blocks=20, checkpoint_interval=10)
    applications = {member: EmptyOnlyApplication(member) for member in network.list_nodes()}

    start_services([validator, archive])
    require_within(lambda: archive.get_height() >= 25, 90, "height 25")
    archive.stop(signal.SIGTERM)
    require_within(lambda: validator.get_height() > 90, 90, "height 90")
    # The archive's operator copies the validator's application state.
    applications[archive].height = applications[archive].next_height = applications[validator].height
    archive.start()
    require_within(lambda: archive.get_height() > 110, 60, "the sync of the archive")
    if IS_CONTROL:
        archive.stop(signal.SIGTERM)
    node.start()
    has_synced = wait_until(lambda: node.get_height() > 110, 30)
    return has_synced, "the node synced" if has_synced else f"the node waits: {node.query_rpc('status').get('problems')}"


run_check(check_sync)
