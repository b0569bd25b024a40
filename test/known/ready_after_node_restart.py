"""A key's only node is down when the chain halts, and then restarts. `signer status` must not be ready."""
from harness.native import *


def check_verdict():
    cluster, other = Cluster("main", ["validator"], 1), Cluster("other", ["other"], 1)
    network = Network([cluster, other], {"validator": 50, "other": 50})
    network.start_chain(height=3)
    stop_services(network.list_nodes())
    time.sleep(5)
    network.nodes["validator"].start()
    verdicts = set()

    def is_halt_reported():
        status = cluster.get_status()
        verdicts.add(status["verdict"])
        return any(key.get("halted") for key in status["keys"])

    if not wait_until(is_halt_reported, 60):
        raise RuntimeError(f"no halt was reported within 60 s: the verdicts were {verdicts}")
    return "ready" not in verdicts, f"the verdicts in the halt were {sorted(verdicts)}"


run_check(check_verdict)
