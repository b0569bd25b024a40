# Expected failure (race): the last 30 s had [\d.]+ blocks/s, 0 unanswered submissions and \d+% of the earlier rate
"""Five validators on three continents, on 100 Mbit/s with 0.1% loss, get a steady 2 MB/s. They must keep their pace, refuse
at once what they cannot carry, and commit 90% of their earlier rate. CONTROL=1 has no loss.
"""
from harness.native import *

DURATION_S, WINDOW_S, TRANSFERS_PER_S, MIN_RATE_SHARE = 100, 30, 500, 0.9
ROUND_TRIPS_MS = {
    "dc-a dc-b": 10, "dc-a third": 14, "dc-b third": 14, "dc-a eu": 8, "dc-b eu": 12, "third eu": 15, "dc-a us": 85, "dc-b us": 90,
    "third us": 95, "eu us": 88, "dc-a asia": 200, "dc-b asia": 200, "third asia": 200, "eu asia": 200, "us asia": 150}


def check_answers():
    Path("scenario.json").write_text(json.dumps({
        "name": "steady-load-on-lossy-paths", "about": __doc__, "seed": 7, "duration_s": DURATION_S, "stake": [[5, 100]],
        "operator": {"primaries": {"dc-a": "1", "dc-b": ""}, "signers": {"main": ["dc-a", "dc-b", "third"]}},
        "outsider_sites": ["eu", "us", "asia"],
        "network": {"inside_site_ms": 0.5, "jitter_pct": 10, "loss_pct": 0 if IS_CONTROL else 0.1, "rtt_ms": ROUND_TRIPS_MS, "node_mbit_s": 100},
        "tx": {"per_s": TRANSFERS_PER_S, "bytes": [[4000, 1]], "accounts": 100000, "zipf": 1.0, "hot": {"accounts": 8, "share": 0.1},
               "invalid": 0.01, "duplicate": 0.01, "bursts": []},
        "timeline": [], "expect": [{"check": "pace", "from_s": start, "to_s": start + WINDOW_S} for start in (3, DURATION_S - WINDOW_S)]}))
    del os.environ["HALTSAFE_PASSPHRASE_FILE"]
    with open("report.json", "w") as report_file:
        process = subprocess.Popen([HALTSAFE, "scenario", "run", "scenario.json", "--dir", "run", "--json"], stdout=report_file)
    started_processes.append(process)
    process.wait()
    earlier, window = json.loads(Path("report.json").read_text())["windows"]
    pace, unanswered_count, rate_share = window["blocks_per_s"], window["tx"]["unanswered"], window["tx_per_s"] / earlier["tx_per_s"]
    return (pace >= 0.9 and unanswered_count == 0 and rate_share >= MIN_RATE_SHARE,
            f"the last {WINDOW_S} s had {pace:.2f} blocks/s, {unanswered_count} unanswered submissions and {rate_share:.0%} of the earlier rate")


run_check(check_answers, 200)
