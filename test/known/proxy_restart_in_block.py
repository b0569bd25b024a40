# Expected failure (race): the transaction took effect, and its status is failed
"""A proxy between a node and its application restarts during FinalizeBlock. CONTROL=1 also restarts the application."""
from harness.interrupted_block import *


def check_outcome():
    chain = InterruptedChain()
    chain.run_until_exit(chain.proxy.stop)
    if IS_CONTROL:
        chain.application.has_applied_transaction = False
    chain.proxy.start()
    chain.node.start()
    if wait_until(lambda: chain.get_transaction_status() == "failed", 10):
        return False, "the transaction took effect, and its status is failed"
    return True, f"the status is {chain.get_transaction_status()}"


run_check(check_outcome, 150)
