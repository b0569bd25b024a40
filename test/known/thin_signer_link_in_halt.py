# Expected failure (race): (no block committed for [34]\d\.\d s after|the keys did not sign after the launch)
"""One node pair has KEY_COUNT keys with a quarter of the power, and another quarter is down. Its three replicas, whose links carry
SIGNER_MBIT_S, are killed for 5 s. CONTROL=1 gives them 100 Mbit/s. RESTART_OTHER=1 kills another validator instead."""
from harness.native import *

KEY_COUNT, SIGNER_MBIT_S = int(os.environ.get("KEY_COUNT", 100)), 100 if IS_CONTROL else int(os.environ.get("SIGNER_MBIT_S", 5))
START_S = int(os.environ.get("START_S", 0))
DURATION_S = START_S + int(os.environ.get("DURATION_S", 75))
RESTARTED = f"validator:{KEY_COUNT + 4}" if os.environ.get("RESTART_OTHER") else "signer:main"
ROUND_TRIPS_MS = {"dc-a dc-b": 10, "dc-a third": 14, "dc-b third": 14, "dc-a eu": 8, "dc-b eu": 12, "third eu": 15}
ROUND_TRIPS_MS = {pair: int(os.environ.get("ROUND_TRIP_MS", default)) for pair, default in ROUND_TRIPS_MS.items()}


def has_missed_live_chain():
    """Return whether 100 blocks were decided without the keys, while their node followed and each replica kept claiming."""
    history = "".join(path.read_text() for path in Path("run/history").glob(f"validator-{KEY_COUNT + 1}.*"))
    powers = re.findall(r'"type":"commit".*"power":(\d+)', history)
    claim_counts = [Path(f"run/logs/signer-main-{name}.log").read_text().count('key=validator-1 event=unfenced detail="claim') for name in "abw"]
    followed_count = Path("run/logs/primary-1.log").read_text().count("msg=committed")
    print_log(f"commit powers={set(powers)} claim_counts={claim_counts} followed_count={followed_count}")
    return min(len(powers), followed_count) >= 100 and set(powers) == {str(6 * KEY_COUNT)} and min(claim_counts) >= 3


def check_resumption():
    Path("scenario.json").write_text(json.dumps({
        "name": "many-keys-on-thin-signer-link", "about": "See the script.", "seed": int(os.environ.get("SEED", 7)), "duration_s": DURATION_S,
        "stake": [[KEY_COUNT, 2], [6, KEY_COUNT]], "outsider_sites": ["eu"],
        "operator": {"primaries": {"dc-a": f"1-{KEY_COUNT}", "dc-b": ""}, "keys_per_node": KEY_COUNT, "signers": {"main": ["dc-a", "dc-b", "third"]}},
        "network": {"inside_site_ms": 0.5, "jitter_pct": 10, "loss_pct": float(os.environ.get("LOSS_PERCENT", 0.1)), "rtt_ms": ROUND_TRIPS_MS, "node_mbit_s": 100,
                    "signer_mbit_s": SIGNER_MBIT_S},
        "tx": {"per_s": 2, "accounts": 1000, "zipf": 1.0, "hot": {"accounts": 8, "share": 0.1}, "invalid": 0, "duplicate": 0, "bursts": []},
        "timeline": [{"at_s": START_S + 3, "do": "kill", "who": [f"validator:{KEY_COUNT + 2}-{KEY_COUNT + 3}"], "for_s": DURATION_S - START_S - 3},
                     {"at_s": START_S + 10, "do": "kill", "who": [RESTARTED], "for_s": 5}],
        "expect": [{"check": "live", "from_s": START_S + 15, "to_s": DURATION_S - 1}]}))
    environment = {name: value for name, value in os.environ.items() if name != "HALTSAFE_PASSPHRASE_FILE"}
    result = subprocess.run([HALTSAFE, "scenario", "run", "scenario.json", "--dir", "run", "--keep"], capture_output=True, text=True, env=environment)
    print_log(result.stdout, result.stderr)
    if 'cluster "main" is not ready' in result.stderr and has_missed_live_chain():
        return False, "the keys did not sign after the launch"
    if not (match := re.search(r"longest gap ([\d.]+) s", result.stdout)):
        raise RuntimeError(f"the scenario has no report: {' '.join(result.stderr.split())[-300:]}")
    gap_s = float(match[1])
    return gap_s <= 30, f"no block committed for {gap_s} s after the restart"


run_check(check_resumption, DURATION_S + 225)
