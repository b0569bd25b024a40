# Expected failure: [1-9]\d* slots were signed twice
"""After a failed launch, both the replicas' logs and the nodes' data/ are lost. See harness/failed_launch.py."""
from harness.failed_launch import *

run_check(lambda: check_launch(keeps_node_data=False))
