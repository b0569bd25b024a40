"""A cluster with metrics whose key has a primary and a standby node, on a chain that another operator's validator keeps live."""

from harness.native import *


class MinorityNetwork(Network):
    def __init__(self, parameters=None):
        self.cluster = Cluster("main", ["validator"])
        super().__init__([Cluster("other", ["majority"], 1), self.cluster], {"majority": 1000, "validator": 1}, ["validator"], parameters)
        for replica in self.cluster.replicas:
            replica.metrics_address = f"127.0.0.1:{next(PORTS)}"
            path = Path(replica.home, "config/signer.toml")
            path.write_text(path.read_text().replace("metrics_listen = ''", f"metrics_listen = '{replica.metrics_address}'"))
            self.cluster.restart_replicas(replica)

    def require_signature(self):
        if self.wait_for_signatures(["validator"], 90):
            raise RuntimeError("the key signed no block within 90 s")

    def require_blocks(self, block_count):
        if not self.wait_for_blocks(block_count, 90):
            raise RuntimeError(f"the chain did not commit {block_count} blocks within 90 s")


def sum_metric(replica, name):
    """Return the sum over all series of the metric name, or 0 while replica serves no metrics."""
    try:
        text = OPENER.open(f"http://{replica.metrics_address}/metrics", timeout=10).read().decode()
    except OSError:
        return 0
    return round(sum(map(float, re.findall(rf"(?m)^{name}(?:{{.*}})? (\S+)$", text))))
