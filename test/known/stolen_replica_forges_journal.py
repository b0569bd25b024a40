# Expected failure (race): the journal of key holder a has a command that the witness invented
"""The witness's home gets an invented segment under key holder a's name. CONTROL=1 deletes it before the witness starts."""
import gzip

from harness.native import *

DETAIL = "invented by the thief"


def check_journal():
    cluster = Cluster("main", ["validator"])
    a, _, witness = cluster.replicas
    witness.stop(signal.SIGTERM)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    summary = {"first_time": now, "last_time": now, "first_height": 0, "last_height": 0, "kinds": ["command"]}
    records = [{"time": now, "kind": "command", "detail": DETAIL, "administrator": "admin", "keys": [""]}]
    payload = base64.b64encode(gzip.compress(json.dumps(records).encode())).decode()
    segment = Path(witness.home, f"journal-copies/a/{time.time_ns() - 10**12:019d}-1-regular.v2")
    segment.parent.mkdir(parents=True, exist_ok=True)
    segment.write_text(f"\n{json.dumps(summary)}\t{payload}\nend")
    if IS_CONTROL:
        segment.unlink()
    witness.start()
    wait_until(lambda: Path(a.home, "journal", segment.name).exists(), 20)
    witness.stop(signal.SIGTERM)
    if DETAIL in cluster.run_admin("signer", "journal", "--kind", "command").stdout:
        return False, "the journal of key holder a has a command that the witness invented"
    return True, "the journal has no invented command"


run_check(check_journal, 120)
