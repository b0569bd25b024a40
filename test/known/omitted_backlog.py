"""A client keeps sending what its node accepts and the validator refuses, while blocks hold other transactions.
CONTROL=1 leaves those out.
"""
import itertools

from harness.external import *

CHECK_TX = 8


class StrictApplication(Application):
    def answer_request(self, kind, request):
        return {1: 1} if kind == CHECK_TX and request[1].startswith(b"cheap") else super().answer_request(kind, request)


def send_repeatedly(node, prefix, interval_s):
    for index in itertools.count():
        submit_texts(node, f"{prefix}{index}".ljust(1000))
        time.sleep(interval_s)


def check_admission():
    network = create_network({"validator": 10})
    validator, origin = network.nodes["validator"], network.add_node("origin")
    StrictApplication(validator)
    Application(origin)
    network.start_chain()
    for arguments in [(origin, "cheap", 0.02), (validator, "other", 0.1)][:1 if IS_CONTROL else 2]:
        threading.Thread(target=send_repeatedly, args=arguments, daemon=True).start()
    network.start_chain(height=network.get_height() + 20)
    refused_count = 0
    for index in range(20):
        refused_count += submit_texts(origin, f"valid{index}") != [0]
        network.start_chain(height=network.get_height() + 6)
    return refused_count < 10, f"{refused_count} of 20 valid transactions were refused"


run_check(check_admission)
