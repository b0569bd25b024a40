"""A node inherits an ignored SIGHUP, as under nohup, and must survive one. It then gets SIGTERM while it waits for its
external application at the start, and must exit with 0. CONTROL=1 sends only one SIGTERM, to the running node.
"""
from harness.external import *


class PausingApplication(Application):
    def __init__(self, node):
        self.is_pausing, self.has_paused = False, threading.Event()
        super().__init__(node)

    def answer_request(self, kind, request):
        if kind == INFO and self.is_pausing:
            self.has_paused.set()
            threading.Event().wait()
        return super().answer_request(kind, request)


def check_signals():
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    network = create_network({"validator": 100})
    node = network.nodes["validator"]
    application = PausingApplication(node)
    network.start_chain(3, 60)
    if not IS_CONTROL:
        height = node.get_height()
        node.process.send_signal(signal.SIGHUP)
        require_within(lambda: not node.is_running() or node.get_height() > height + 10, 60, "ten blocks or an exit")
        if not node.is_running():
            return False, "SIGHUP stopped the node"
        node.stop(signal.SIGTERM)
        application.is_pausing = True
        node.start()
        require_within(application.has_paused.is_set, 60, "the node's first request")
    node.stop(signal.SIGTERM)
    return node.process.returncode == 0, f"the node exited with {node.process.returncode}"


run_check(check_signals, 200)
