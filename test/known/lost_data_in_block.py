"""Both validators crash inside a block, so no store has it. One loses its data/, and only its application keeps running with
that block uncommitted. CONTROL=1 restarts that application too.
"""
from harness.interrupted_block import *


def check_outcome():
    network = create_network({"kept": 60, "emptied": 40})
    kept, emptied = nodes = network.list_nodes()
    applications, in_block, has_crashed = [StatefulApplication(node) for node in nodes], threading.Semaphore(0), threading.Event()
    for application in applications:
        application.interrupt_block = lambda: (in_block.release(), has_crashed.wait())
    network.start_chain(3, 60)
    require_within(lambda: applications[0].transactions or submit_texts(kept, TRANSACTION.decode()) == [0], 30, "the acceptance")
    if not all(in_block.acquire(timeout=30) for _ in nodes):
        raise RuntimeError("the transaction has not reached both applications")
    stop_services(nodes)
    has_crashed.set()
    height = applications[1].next_height
    shutil.rmtree("emptied/data")
    restarted = Application(kept)  # The node sees the restart by the new socket.
    restarted.height = applications[0].height
    applications[1].has_applied_transaction = not IS_CONTROL
    start_services(nodes)
    require_within(lambda: applications[1].height >= height or not emptied.is_running(), 60, "the block's second execution")
    if applications[1].height < height:
        emptied.stop()
        applications[1].has_applied_transaction = False
        emptied.start()

    def get_status():
        with contextlib.suppress(OSError):
            return emptied.call_rpc("tx_status", tx=base64.b64encode(TRANSACTION).decode()).get("result", {}).get("status")

    statuses = []
    wait_until(lambda: statuses.append(get_status()) or statuses[-1] in FINAL_STATUSES or not emptied.is_running(), 60)
    return statuses[-1] == "committed", f"the transaction took effect, and its status is {statuses[-1]}"


run_check(check_outcome, 240)
