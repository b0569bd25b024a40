# Expected failure: the transaction took effect, and its status is failed
"""A validator crashes inside a block, and its data/ returns from a backup of the previous height. Its application keeps running
with that block uncommitted. CONTROL=1 keeps data/.
"""
from harness.interrupted_block import *

BACKUP_HEIGHT = 4


class ProposingApplication(StatefulApplication):
    """Proposes TRANSACTION in the block after BACKUP_HEIGHT."""

    def answer_request(self, kind, request):
        if kind == PREPARE_PROPOSAL and request[5] == BACKUP_HEIGHT + 1:
            return {1: TRANSACTION}
        return super().answer_request(kind, request)


def check_outcome():
    network = create_network({"kept": 60, "restored": 40})
    kept, restored = nodes = network.list_nodes()
    kept_application, application = [ProposingApplication(node) for node in nodes]
    kept_application.interrupt_block = lambda: None
    application.interrupt_block = lambda: (wait_until(lambda: kept.get_height() > BACKUP_HEIGHT, 30), restored.stop())
    for node in nodes:
        node.start("--halt-height", BACKUP_HEIGHT)
    require_within(lambda: all(node.get_height() == BACKUP_HEIGHT for node in nodes), 60, "the halt")
    stop_services(nodes, signal.SIGTERM)
    shutil.copytree("restored/data", "backup")
    start_services(nodes)
    require_within(lambda: not restored.is_running(), 60, "the crash")
    if (application.height, application.next_height) != (BACKUP_HEIGHT, BACKUP_HEIGHT + 1):
        raise RuntimeError(f"the crash was in block {application.next_height}, expected {BACKUP_HEIGHT + 1}")
    require_within(lambda: kept.get_height() > BACKUP_HEIGHT, 30, "the peer's commit")
    if not IS_CONTROL:
        shutil.rmtree("restored/data")
        shutil.copytree("backup", "restored/data")
    restored.start()
    require_within(lambda: application.height > BACKUP_HEIGHT or not restored.is_running(), 60, "the block's second execution")
    if application.height == BACKUP_HEIGHT:
        application.has_applied_transaction = False
        restored.start()

    def get_status():
        with contextlib.suppress(OSError):
            return restored.call_rpc("tx_status", tx=base64.b64encode(TRANSACTION).decode()).get("result", {}).get("status")

    statuses = []
    require_within(lambda: statuses.append(get_status()) or statuses[-1] in FINAL_STATUSES, 30, "a final status", 0.05)
    return statuses[-1] == "committed", f"the transaction took effect, and its status is {statuses[-1]}"


run_check(check_outcome, 240)
