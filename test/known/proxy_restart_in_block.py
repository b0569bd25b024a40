"""A proxy between a node and its application restarts during FinalizeBlock. CONTROL=1 also restarts the application."""
from harness.interrupted_block import *


def check_outcome():
    chain = InterruptedChain()
    chain.run_until_exit(chain.proxy.stop)
    if IS_CONTROL:
        chain.application.has_applied_transaction = False
    chain.proxy.start()
    if (status := chain.start_until_outcome()) is None:
        chain.node.stop(signal.SIGTERM)
        chain.proxy.stop()
        chain.application.has_applied_transaction = False
        chain.proxy.start()
        status = chain.start_until_outcome()
    return status == "committed", f"the transaction took effect, and its status is {status}"


run_check(check_outcome, 150)
