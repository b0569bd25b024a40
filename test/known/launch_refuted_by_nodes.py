"""After a failed launch, the replicas' logs are lost, and the nodes keep their data/. See harness/failed_launch.py."""
from harness.failed_launch import *

run_check(lambda: check_launch(keeps_node_data=True))
