# Expected failure (race): b got the new key only after a confirmation
"""A cluster has two administrators. While b is stopped, w is replaced at a new address and a key is generated. Then a stops, and b starts.

The script also requires that the remedy in the status works. CONTROL=1 omits the second administrator.
"""
from harness.native import *


def check_catch_up():
    cluster = Cluster("main", ["validator"])
    a, b, w = cluster.replicas
    if not IS_CONTROL:
        cluster.run_admin("signer", "credential", "admin", "alice", "--output", "alice")
    stop_services([b, w], signal.SIGTERM)
    successor = Replica("new-w", next(PORTS))

    def run_confirmation(result):
        if match := re.search("`(touch .*?)`", result.stdout + result.stderr):
            run_shell(match[1])
        return match

    def replace_witness():
        result = cluster.run_admin("signer", "replace", "w", "--output", "new-w", "--address", f"127.0.0.1:{successor.port}", check=False)
        run_confirmation(result)
        return result.returncode == 0

    def has_both_keys():
        return len(list(Path(b.home, "keys").glob("*.key.age"))) == 2

    require_within(replace_witness, 60, "the replacement of w", 1)
    successor.start()
    cluster.generate_keys(["second"])
    a.stop(signal.SIGTERM)
    b.start()

    def get_confirmation_or_keys():
        return run_confirmation(cluster.run_admin("signer", "status", check=False)) or has_both_keys()

    require_within(get_confirmation_or_keys, 30, "the key, or a remedy in the status", 1)
    if has_both_keys():
        return True, "b has caught up"
    require_within(lambda: cluster.run_admin("signer", "status", check=False) and has_both_keys(), 30, "the effect of the remedy", 1)
    cluster.generate_keys(["third"])
    return False, "b got the new key only after a confirmation"


run_check(check_catch_up, 150)
