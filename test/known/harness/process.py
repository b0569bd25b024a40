"""Runs one script: `python3 SCRIPT.py BIN_DIRECTORY`. CONTROL=1 omits the script's trigger."""

import base64
import hashlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

BIN_DIRECTORY = Path(sys.argv[1]).resolve()
CHAIN_ID = "test-1"
IS_CONTROL = bool(os.environ.get("CONTROL"))
PORTS = itertools.count(14000)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.monotonic()
started_processes = []


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_shell(command, check=True):
    return subprocess.run(command, shell=True, check=check)


def wait_until(condition, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def require_within(condition, timeout_s, description, interval_s=0.2):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s waiting for {description}")


def generate_age_identity():
    """Return a Bech32 X25519 identity. As the passphrase file, it avoids scrypt in every command."""
    prefix, number = "age-secret-key-", int.from_bytes(os.urandom(32), "big") << 4
    data = [number >> shift & 31 for shift in range(255, -1, -5)]
    checksum = 1
    for value in [ord(c) >> 5 for c in prefix] + [0] + [ord(c) & 31 for c in prefix] + data + [0] * 6:
        top, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ value
        for index, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            checksum ^= generator if top >> index & 1 else 0
    data += [(checksum ^ 1) >> shift & 31 for shift in range(25, -1, -5)]
    return (prefix + "1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[value] for value in data)).upper()


def compute_address(public_key):
    return hashlib.sha256(base64.b64decode(public_key)).hexdigest()[:40].upper()


def raise_timeout(*_):
    raise RuntimeError("the script reached its timeout or was terminated")


def run_check(check, timeout_s=280):
    """Run check in private network and mount namespaces. KEEP_DIRECTORY names a directory that keeps the run's data."""
    if not os.environ.get("IN_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
    run_shell("ip link set lo up")
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout_s)
    directory = os.path.abspath(os.environ.get("KEEP_DIRECTORY") or tempfile.mkdtemp())
    os.makedirs(directory, exist_ok=True)
    os.chdir(directory)
    os.umask(0o077)
    Path("passphrase").write_text(generate_age_identity() + "\n")
    os.environ["HALTSAFE_PASSPHRASE_FILE"] = f"{directory}/passphrase"
    try:
        passed, detail = check()
        line = f"{'PASS' if passed else 'FAIL'}: {detail}"
    except Exception as error:
        traceback.print_exc()
        passed, line = False, f"SETUP ERROR: {error!r}"
    finally:
        signal.alarm(0)
        for process in started_processes:
            process.kill()
        for process in started_processes:
            process.wait()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(directory, ignore_errors=True)
    print(line, flush=True)
    sys.exit(0 if passed else 1)
