# Expected failure (race): the revoked administrator has replaced
"""The only administrator is rotated while key holder b is stopped. b then runs alone, and a former copy of the admin home replaces the witness through it.

CONTROL=1 gives the cluster a second administrator.
"""

from harness.revocation import *


def check():
    cluster = Cluster("main", ["validator"])
    if IS_CONTROL:
        cluster.run_admin("signer", "credential", "admin", "alice", "--output", "alice")
    shutil.copytree("main/admin", "former")
    return check_isolated_replacement(cluster, "former", ["rotate", "admin"], hears_peers_first=False)


run_check(check, 240)
