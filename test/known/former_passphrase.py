"""After `change-passphrase`, the former passphrase and a former keys/identity.age decrypt a key that is generated later."""
from harness.native import *


def check_passphrase():
    for name, text in {"passphrase": "first", "former-passphrase": "first", "new-passphrase": "second"}.items():
        Path(name).write_text(f"{text} passphrase\n")
    cluster = Cluster("main", [], 1)
    shutil.copy(f"{cluster.admin_home}/keys/identity.age", "former-identity.age")
    for home in cluster.admin_home, cluster.replicas[0].home:
        run_haltsafe("signer", "change-passphrase", "--new-passphrase-file", "new-passphrase", "--home", home)
    shutil.copy("new-passphrase", "passphrase")
    cluster.generate_keys(["later"])
    stop_services(cluster.replicas)
    if not IS_CONTROL:
        shutil.copy("former-identity.age", f"{cluster.admin_home}/keys/identity.age")
    shutil.copy("former-passphrase", "passphrase")
    if cluster.run_admin("key", "prove", "later", "--owner", create_account("owner"), check=False).returncode:
        return True, "the former passphrase is refused"
    return False, "the former passphrase signed with the later key"


run_check(check_passphrase)
