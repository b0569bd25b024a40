# Expected failure (race): the peak memory is \d+ MiB
"""Every exchange encodes or decodes the whole registry, so with 30,000 certificates a replica exceeds 200 MiB. CONTROL=1 issues 120."""
import re

from harness.native import *


def check_peak_memory():
    cluster = Cluster("main", ["validator"])
    # Issuing them would also write 30,000 node homes.
    path, public_key = Path(cluster.admin_home, "config/registry.json"), cluster.public_keys["validator"]
    registry = json.loads(path.read_text())
    for index in range(120 if IS_CONTROL else 30_000):
        serial = f"{2**62 + index:X}"
        registry["credentials"][serial] = {"role": "node", "name": f"node-{index}", "keys": [public_key], "chain_id": CHAIN_ID,
                                           "serial": serial, "tls_key": public_key}
    path.write_text(json.dumps(registry))
    cluster.run_admin("signer", "status", "--wait", "120s")
    cluster.run_admin("signer", "set-operator", "jisoo", check=False)
    peak_mib = max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{replica.process.pid}/status").read_text())[1]) // 1024
                   for replica in cluster.replicas)
    return peak_mib <= 200, f"the peak memory is {peak_mib} MiB, expected at most 200"


run_check(check_peak_memory)
