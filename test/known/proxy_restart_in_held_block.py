# Expected failure: the transaction took effect, and its status is failed
"""Both validators crash inside a block. One loses its data/, while its application keeps running behind a proxy. The other is slow
to execute the block, so the first holds its second execution. The proxy then restarts once. CONTROL=1 omits that restart.
"""
from harness.interrupted_block import *


class SlowApplication(Application):
    may_finish = threading.Event()

    def answer_request(self, kind, request):
        if kind == FINALIZE_BLOCK and 1 in request:
            self.may_finish.wait()
        return super().answer_request(kind, request)


def check_outcome():
    network = create_network({"kept": 60, "emptied": 40})
    kept, emptied = nodes = network.list_nodes()
    applications, in_block, has_crashed = [StatefulApplication(node) for node in nodes], threading.Semaphore(0), threading.Event()
    proxy = Proxy(applications[1].server_address)
    proxy.start()
    emptied.set_config(proxy_app=f"tcp://127.0.0.1:{proxy.address[1]}")
    for application in applications:
        application.interrupt_block = lambda: (in_block.release(), has_crashed.wait())
    network.start_chain(3, 60)
    require_within(lambda: applications[0].transactions or submit_texts(kept, TRANSACTION.decode()) == [0], 30, "the acceptance")
    if not all(in_block.acquire(timeout=30) for _ in nodes):
        raise RuntimeError("the transaction has not reached both applications")
    stop_services(nodes)
    has_crashed.set()
    shutil.rmtree("emptied/data")
    SlowApplication(kept).height = applications[0].height
    start_services(nodes)
    require_within(lambda: len(applications[1].transactions) > 1, 60, "the second execution")
    time.sleep(2)

    def get_status(node):
        if not node.is_running():  # As a service manager does.
            node.start()
        with contextlib.suppress(OSError):
            return node.call_rpc("tx_status", tx=base64.b64encode(TRANSACTION).decode()).get("result", {}).get("status")

    print_log(f"before the proxy's restart: status {get_status(emptied)}, {len(applications[1].transactions)} executions")
    if not IS_CONTROL:
        proxy.stop()
        time.sleep(0.5)
        proxy.start()
    wait_until(lambda: get_status(emptied) in FINAL_STATUSES, 20, 1)
    SlowApplication.may_finish.set()
    require_within(lambda: get_status(kept) == "committed", 20, "the other node's result")
    status = get_status(emptied)
    return status != "failed", f"the transaction took effect, and its status is {status}"


run_check(check_outcome, 150)
