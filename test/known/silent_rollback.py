# Expected failure (race): [1-9]\d* conflicting signatures and \d+ forks
"""Every disk of the only validator is rolled back without a trace, as by a block-level snapshot."""
from harness.native import *

OPERATOR = ["primary", "standby", "signer"]
SCENARIO = {
    "name": "silent-rollback", "about": __doc__, "seed": 1, "duration_s": 45, "stake": [[1, 100]],
    "operator": {"primaries": {"dc-a": "1"}, "signers": {"main": ["dc-a", "dc-b", "third"]}},
    "outsider_sites": ["eu"], "tx": {"per_s": 1, "accounts": 10},
    "timeline": [
        {"at_s": 3, "do": "snapshot", "who": OPERATOR, "id": "early"},
        {"at_s": 12, "do": "power_loss", "who": OPERATOR, "for_s": 3},
        *([] if IS_CONTROL else [{"at_s": 14, "do": "restore", "who": OPERATOR, "id": "early", "silent": True}]),
    ],
}


def check_rollback():
    Path("scenario.json").write_text(json.dumps(SCENARIO))
    result = run_haltsafe("scenario", "run", "scenario.json", "--dir", "run", "--json", check=False)
    print(result.stderr)
    report = json.loads(result.stdout)
    print(*report["failures"], sep="\n")
    return report["passed"], f"{report['conflicting_signatures']} conflicting signatures and {report['forks']} forks"


run_check(check_rollback)
