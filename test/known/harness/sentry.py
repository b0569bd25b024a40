"""A chain whose validators reach each other through one sentry."""

from harness.native import *


class SentryNetwork(Network):
    """Its first node has the name "sentry", and no key."""

    def add_node(self, home, cluster, key_name):
        if not self.nodes:
            super().add_node("sentry")
        self.nodes[home] = Node(home, [], cluster, key_name, flags=[f"--sentry={self.nodes['sentry'].address}"])
