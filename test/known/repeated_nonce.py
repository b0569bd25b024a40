"""A paid transfer is signed again with its nonce and another fee, and is reported as failed.

The command chooses another fee by itself once the record fee has changed. That takes 100,000 new records, so --fee stands in for it.
"""
from harness.native import *


def check_repetition():
    network = Network([Cluster("main", ["validator"], 1)], {"validator": 10})
    network.start_chain(height=3)
    transfer = ["transfer", create_account("recipient"), 7, "--nonce", 0, "--fee"]
    network.send_transaction(*transfer, 10_000)
    repetition = network.send_transaction(*transfer, 10_000 if IS_CONTROL else 20_000, check=False)
    return repetition["status"] != "failed", f"the repetition of a paid transfer has the status {repetition['status']}"


run_check(check_repetition)
