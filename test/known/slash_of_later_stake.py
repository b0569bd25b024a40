"""After an offense, an account delegates for the first time and undelegates. The evidence commits afterwards."""
from harness.evidence import *
from harness.native import *

AMOUNT = 5_000_000


def check_slash():
    network = Network([Cluster("main", ["validator"], 1)], {"validator": 100}, parameters={"block_interval_ms": 200})
    network.start_chain()
    key_pair, staker = derive_key_pair(os.urandom(32)), create_account("staker")
    offender = compute_address(base64.b64encode(key_pair[1]))
    proof = sign_message(key_pair, b"\x00haltsafe/possession/1\x00\x00" + bytes.fromhex(network.owner))
    creation_height = network.send_transaction("create-validator", key_pair[1].hex(), 10_000_000, "--proof", proof)["height"]
    network.send_transaction("transfer", staker, 2 * AMOUNT)
    network.start_chain(height=creation_height + 6)
    network.send_transaction("delegate", offender, AMOUNT, account_name="staker")
    undelegation_height = network.send_transaction("undelegate", offender, AMOUNT, account_name="staker")["height"]
    network.start_chain(height=undelegation_height + 6)
    evidence = build_evidence(key_pair, (undelegation_height if IS_CONTROL else creation_height) + 3)
    network.nodes["validator"].call_rpc("broadcast_evidence", evidence=evidence)
    require_within(lambda: network.query_state("validator", offender)["tombstoned"], 60, "the slash")
    amount = int(network.query_state("delegations", staker)["unbondings"][0]["amount"])
    return amount == AMOUNT, f"the unbonding is {amount} after the slash, expected {AMOUNT}"


run_check(check_slash)
