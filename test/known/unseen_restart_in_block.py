"""A node and its application crash during FinalizeBlock, and restart with the application first. The node cannot see that
restart, since the proxy between them keeps running. CONTROL=1 restarts the proxy too.
"""
from harness.interrupted_block import *


def check_resumption():
    chain = InterruptedChain()
    chain.run_until_exit(chain.node.stop)
    for _ in range(2):
        chain.node.stop(signal.SIGTERM)
        chain.application.has_applied_transaction = False
        if IS_CONTROL:
            chain.proxy.stop()
            chain.proxy.start()
        if chain.start_until_outcome() == "committed":
            return True, "the chain resumed"
    print_log(Path("validator.log").read_text()[-1500:])
    return False, "the chain stayed halted through two restarts of node and application"


run_check(check_resumption, 150)
