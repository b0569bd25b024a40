# Expected failure (race): the peak memory is \d+ MiB
"""A key store of 2c8fdea is unlocked with its passphrase. CONTROL=1 first runs `signer change-passphrase`."""
import re

from harness.native import *


def check_peak_memory():
    for name in "passphrase", "new-passphrase":
        Path(name).write_text(f"text of the {name}\n")
    select_binary("2c8fdea")
    cluster = Cluster("main", ["validator"], 1)
    replica = cluster.replicas[0]
    select_binary("haltsafe")
    replica.stop(signal.SIGTERM)
    if IS_CONTROL:
        for home in cluster.admin_home, replica.home:
            run_haltsafe("signer", "change-passphrase", "--new-passphrase-file", "new-passphrase", "--home", home)
        shutil.copy("new-passphrase", "passphrase")
    replica.start()
    cluster.run_admin("signer", "status", "--wait", "60s")
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{replica.process.pid}/status").read_text())[1]) // 1024
    return peak_mib <= 200, f"the peak memory is {peak_mib} MiB, expected at most 200"


run_check(check_peak_memory)
