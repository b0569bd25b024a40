"""Administrator alice is revoked while key holder b is stopped. b then runs alone, and alice's home replaces the witness through it.

CONTROL=1 lets b hear its peers first.
"""

from harness.revocation import *


def check():
    cluster = Cluster("main", ["validator"])
    cluster.run_admin("signer", "credential", "admin", "alice", "--output", "alice")
    return check_isolated_replacement(cluster, "alice", ["revoke", "alice"], hears_peers_first=IS_CONTROL)


run_check(check, 240)
