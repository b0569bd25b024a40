"""`signer replace` asks to be repeated, because a disk is full. The repetition revokes the home that has been moved and started."""
from harness.native import *


def check_replacement():
    cluster = Cluster("main", ["validator"])
    _, replaced, witness = cluster.replicas
    Network([cluster], {"validator": 10}).start_chain()
    run_shell("cp -a main/w/config config && mount -t tmpfs -o size=1m,mode=700 tmpfs main/w/config && cp -a config/. main/w/config")
    run_shell("cat /dev/zero > main/w/config/filler", check=False)
    replaced.stop()
    time.sleep(3)
    replacement = ["signer", "replace", "b", "--output", "new-b"]
    if "can be started" not in (error := cluster.run_admin(*replacement, check=False).stderr):
        raise RuntimeError(f"signer replace printed {error!r}")
    replaced.home = (shutil.copytree if IS_CONTROL else shutil.move)("new-b", "machine-b")
    replaced.start()
    run_shell("umount main/w/config")
    cluster.run_admin("signer", "status", "--wait", "60s")
    cluster.run_admin(*replacement, check=False)
    time.sleep(3)
    is_reachable = cluster.get_status()["replicas"][1]["reachable"]
    return is_reachable, f"the successor is {'reachable' if is_reachable else 'cut off'} after the repetition"


run_check(check_replacement)
