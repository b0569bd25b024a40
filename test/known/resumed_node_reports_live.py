"""A follower is paused for 6 s across the last block before a halt, and the signer then restarts. CONTROL=1 omits the pause."""
from harness.native import *

# The halt timeout of 4 s, plus a margin for scheduling.
MAX_LIVE_AGE_S = 5


def check_live_status():
    powers = {f"validator{index}": 10 for index in range(3)}
    cluster = Cluster("main", list(powers), 1)
    network = Network([cluster], powers)
    validator, follower = network.nodes["validator0"], network.add_node("follower")
    network.start_chain(12)
    last_height = validator.get_height() + 2
    require_within(lambda: follower.get_height() == last_height - 1, 10, "a block", 0.02)
    time.sleep(0.2)
    if not IS_CONTROL:
        follower.send_signal(signal.SIGSTOP)
    require_within(lambda: validator.get_height() == last_height, 10, "the last block", 0.02)
    commit_time = time.monotonic()
    cluster.replicas[0].stop()
    time.sleep(5)
    follower.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    cluster.replicas[0].start()
    age_s = reported_age_s = 0
    while validator.get_height() == last_height:
        request_time, status = time.monotonic(), follower.query_rpc("status")
        liveness = status["liveness"]
        if int(liveness["height"]) <= last_height and not (liveness["halted"] or liveness.get("slow") or status["sync_info"]["catching_up"]):
            age_s, reported_age_s = request_time - commit_time, liveness["seconds_since_commit"]
        time.sleep(0.02)
    return age_s <= MAX_LIVE_AGE_S, f"the follower reported live {age_s:.1f} s after the last commit, with seconds_since_commit {reported_age_s}"


run_check(check_live_status, 90)
