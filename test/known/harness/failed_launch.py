"""A launch fails, because the application rejects every proposal. The replicas then return from their backups, as containers with
new volumes do. The operator confirms the launch, since the chain has never had a block, and overlooks the keys' votes.

CONTROL=1 keeps the replicas' volumes.
"""
from harness.external import *

REJECT, REFUSAL = 2, "in an earlier attempt to launch this chain"
PREVOTE_STEP = 2


class RejectingApplication(Application):
    is_rejecting, rejection_count = True, 0

    def answer_request(self, kind, request):
        if kind == PROCESS_PROPOSAL and self.is_rejecting:
            self.rejection_count += 1
            return {1: REJECT}
        return super().answer_request(kind, request)


def export_signatures(cluster, path):
    time.sleep(6)  # The audit record is flushed every 5 s.
    cluster.run_admin("signer", "audit", "export", "--output", path)
    return [entry["signature"] for entry in map(json.loads, open(path)) if "signature" in entry]


def check_launch(keeps_node_data):
    cluster = Cluster("main", ["first", "second"])
    network = Network([cluster], {"first": 10, "second": 10})
    applications = [RejectingApplication(node) for node in network.list_nodes()]
    for replica in cluster.replicas:
        run_haltsafe("signer", "backup", "--home", replica.home, "--output", f"{replica.name}.backup")
    start_services(network.list_nodes())
    require_within(lambda: applications[0].rejection_count >= 4, 120, "four rejected proposals")
    if network.get_height() != 0:
        raise RuntimeError("the chain has a block")
    stop_services(network.list_nodes(), signal.SIGTERM)
    signatures = export_signatures(cluster, "audit-1.jsonl")
    prevoting_keys = {signature["key"] for signature in signatures if signature["step"] == PREVOTE_STEP}
    if prevoting_keys != set(network.nodes):
        raise RuntimeError(f"the first export has prevotes of {sorted(prevoting_keys)}, expected those of each key")
    stop_services(cluster.replicas, signal.SIGTERM)
    RejectingApplication.is_rejecting = False
    for replica in cluster.replicas:
        if not IS_CONTROL:
            shutil.rmtree(replica.home)
        replica.start("--restore", f"{replica.name}.backup")
    for home in [] if keeps_node_data else network.nodes:
        shutil.rmtree(f"{home}/data")
    start_services(network.list_nodes())
    if not wait_until(lambda: network.get_height() > 0, 40 if IS_CONTROL else 15):
        print_log(cluster.get_status_text())
        print_log(cluster.run_admin("signer", "confirm-launch", "--genesis", "genesis.json").stdout)
    has_outcome = wait_until(lambda: network.get_height() >= 2 or REFUSAL in cluster.get_status_text(), 60)
    signatures += export_signatures(cluster, "audit-2.jsonl")
    print_log("height", network.get_height(), run_haltsafe("signer", "audit", "verify", "audit-1.jsonl", "audit-2.jsonl", check=False))
    messages = {}
    for signature in signatures:
        slot = tuple(signature[field] for field in ("key", "height", "round", "step"))
        messages.setdefault(slot, set()).add(signature["sign_bytes"])
    conflicts = sorted(slot for slot, distinct in messages.items() if len(distinct) > 1)
    if not conflicts and not has_outcome:
        return False, "the chain has not started, and the status does not say why"
    return not conflicts, f"{len(conflicts)} slots were signed twice: {conflicts}"
