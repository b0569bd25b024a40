# Alert rules for signer replicas that Prometheus scrapes under the job name "haltsafe-signer". With several clusters,
# give the targets of each a "cluster" label. One cause raises one alert, however many keys it affects.
# `haltsafe signer status` names the keys and the remedy. See docs/operating/monitoring.md.
groups:
  - name: haltsafe-signer
    rules:
      - record: cluster:haltsafe_signer_no_majority
        expr: avg by (cluster) (up{job="haltsafe-signer"}) <= 0.5
      # One series for each key that has signed, or has a node or voting power, and is still in a cluster that has its majority.
      - record: key:haltsafe_signer_in_service
        expr: >
          (max by (cluster, chain_id, key) (haltsafe_signer_key_mark_height + haltsafe_signer_key_nodes) > 0
          or avg by (cluster, chain_id, key) (haltsafe_signer_key_in_service) > 0.5)
          unless on (cluster, key) haltsafe_signer_key_stop_planned == 1
          unless on (cluster, key) avg by (cluster, key) (haltsafe_signer_key_moved) > 0.5
          unless on (cluster, key) (haltsafe_signer_key_inactive == 1 unless on (cluster, key) haltsafe_signer_key_nodes > 0)
          unless on (cluster) cluster:haltsafe_signer_no_majority
      # Those of them that have a node, and that neither a fence nor another signer has stopped.
      - record: key:haltsafe_signer_can_sign
        expr: >
          key:haltsafe_signer_in_service
          and on (cluster, key) haltsafe_signer_key_nodes > 0
          and on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key) haltsafe_signer_key_stopped == 1
      # Those of them for which no node of an unfenced replica sees new blocks.
      - record: key:haltsafe_signer_sees_no_block
        expr: >
          key:haltsafe_signer_can_sign and on (cluster, key) haltsafe_signer_key_chain_halted == 1
          unless on (cluster, key)
          (haltsafe_signer_key_chain_halted == 0 and haltsafe_signer_key_nodes > 0 and haltsafe_signer_key_fenced == 0)
      # Those of them with a node that reaches enough power to confirm a halt.
      - record: key:haltsafe_signer_chain_halted
        expr: >
          key:haltsafe_signer_sees_no_block
          and on (cluster, key) (haltsafe_signer_key_chain_halted == 1 unless haltsafe_signer_key_may_be_isolated == 1)

      - alert: SignerHasNoMajority
        expr: cluster:haltsafe_signer_no_majority
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Most replicas of cluster {{ $labels.cluster }} are down, so none of its keys signs.
      - alert: SignerKeysUsedElsewhere
        expr: count by (cluster) (key:haltsafe_signer_in_service and on (cluster, key) haltsafe_signer_key_stopped == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys have stopped because another signer has used them."
      - alert: SignerKeysHaveNoNode
        expr: count by (cluster) (key:haltsafe_signer_in_service unless on (cluster, key) haltsafe_signer_key_nodes > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node is connected for {{ $value }} keys.
      # A jailed key without a node and the old key of a rotation look the same. `haltsafe key remove` ends the alert.
      - alert: SignerKeysInactive
        expr: >
          count by (cluster) (max by (cluster, key) (haltsafe_signer_key_inactive) == 1
          unless on (cluster, key) haltsafe_signer_key_nodes > 0
          unless on (cluster, key) avg by (cluster, key) (haltsafe_signer_key_moved) > 0.5)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys have no node and no voting power. They may be jailed."
      - alert: SignerKeysFenced
        expr: >
          count by (cluster) (key:haltsafe_signer_in_service and on (cluster, key) haltsafe_signer_key_nodes > 0
          unless on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key) avg by (cluster, key) (haltsafe_signer_key_awaits_stake) > 0.5
          unless on (cluster, key) haltsafe_signer_key_stopped == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys are fenced on every replica."

      # Each rule from here on leaves out the keys for which another alert explains the same symptom.
      - alert: SignerChainHalted
        expr: count by (cluster, chain_id) (key:haltsafe_signer_chain_halted)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The nodes of at least one key report that chain {{ $labels.chain_id }} is halted.
      - alert: SignerKeysIsolated
        expr: count by (cluster) (key:haltsafe_signer_sees_no_block unless key:haltsafe_signer_chain_halted)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The nodes of {{ $value }} keys reach under a third of the power. They are isolated, or the chain is halted.
      - alert: SignerKeysNotAdvancing
        expr: >
          count by (cluster) (key:haltsafe_signer_can_sign
          and on (cluster, key) (haltsafe_signer_key_mark_height > 0
          unless on (address) (haltsafe_node_key_jailed == 1))
          unless key:haltsafe_signer_sees_no_block
          unless on (cluster, key) changes(haltsafe_signer_key_mark_height[1m]) > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys have signed no new height for two minutes."
      - alert: SignerReplicaDown
        expr: up{job="haltsafe-signer"} == 0 unless on (cluster) cluster:haltsafe_signer_no_majority
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} does not answer. One more failure would stop signing.
      - alert: SignerPeerUnreachable
        expr: >
          count by (cluster) (haltsafe_signer_peer_up == 0)
          unless on (cluster) ALERTS{alertname=~"Signer(HasNoMajority|KeysFenced|ReplicaDown)"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: All replicas of cluster {{ $labels.cluster }} run, but some do not hear each other.
      - alert: SignerPlannedStopIsLong
        expr: count by (cluster, chain_id) (max by (cluster, chain_id, key) (haltsafe_signer_key_stop_planned) == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys of chain {{ $labels.chain_id }} have been at their planned stop for 30 minutes."
      - alert: SignerStandbyBehind
        expr: >
          count by (cluster) (min by (cluster, key, address, node) (haltsafe_signer_node_lag_blocks) > 5
          and on (cluster, key) key:haltsafe_signer_can_sign
          and on (cluster, key) changes(haltsafe_signer_key_mark_height[1m]) > 0
          unless on (address) (haltsafe_node_key_info
          and on (instance) (haltsafe_node_catching_up > 0 or haltsafe_node_may_be_isolated > 0)))
          unless on (cluster) ALERTS{alertname="SignerReplicaDown"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} connected nodes trail their key by over five blocks, and could not take over."
      - alert: SignerHasNoSpareReplica
        expr: >
          count by (cluster) (key:haltsafe_signer_in_service and on (cluster) haltsafe_signer_peer_up
          and on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key)
          (haltsafe_signer_key_spare_replicas > 0 unless on (cluster, key) haltsafe_signer_key_nodes_behind == 1))
          unless on (cluster) ALERTS{alertname=~"Signer(ReplicaDown|PeerUnreachable|StandbyBehind)"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One more replica failure would stop {{ $value }} keys.
      - record: key:haltsafe_signer_absent_nodes
        expr: >
          count by (cluster, key, address) (
          max by (cluster, key, address, node) (haltsafe_signer_node_connected or haltsafe_signer_privval_connected) == 0
          and on (cluster, key) key:haltsafe_signer_in_service and on (cluster, key) haltsafe_signer_key_nodes > 0)
      - alert: SignerNodesDown
        expr: >
          sum by (cluster) (key:haltsafe_signer_absent_nodes
          unless key:haltsafe_signer_absent_nodes <= on (address) group_left count by (address) (down:haltsafe_node_key_info))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are not connected. Their keys sign through another node."
      # A replica that starts reports 0 until a node repeats its list, so the last hour's maximum over all replicas counts.
      - record: key:haltsafe_signer_last_missed_height
        expr: max by (cluster, chain_id, key) (max_over_time(haltsafe_signer_key_last_missed_height[60m]))
      - alert: SignerKeysMissedBlocks
        expr: >
          count by (cluster, chain_id) (delta(key:haltsafe_signer_last_missed_height[5m]) > 0
          and key:haltsafe_signer_can_sign
          and on (cluster, key) changes(haltsafe_signer_key_mark_height[1m]) > 0
          unless key:haltsafe_signer_sees_no_block)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys have missed a block of chain {{ $labels.chain_id }} in the last five minutes."
      - alert: SignerKeysLostProposals
        expr: >
          count by (cluster, chain_id) (max by (cluster, chain_id, key) (
          increase(haltsafe_signer_key_lost_proposals_total[15m])) > 0
          and key:haltsafe_signer_can_sign
          unless key:haltsafe_signer_sees_no_block
          unless on (cluster, key) delta(key:haltsafe_signer_last_missed_height[15m]) > 0)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys have lost a proposal of chain {{ $labels.chain_id }} in the last 15 minutes."
      - alert: SignerChainHasOneRPC
        expr: >
          sum by (cluster, chain_id) (max by (cluster, chain_id, rpc) (haltsafe_signer_chain_rpc_up)) < 2
          and on (cluster, chain_id) key:haltsafe_signer_can_sign
          unless on (cluster) ALERTS{alertname=~"Signer(ReplicaDown|NodesDown)"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} RPC servers of chain {{ $labels.chain_id }} answer. Without any, its keys stop after ten blocks."
      - alert: SignerDiskFilling
        expr: >
          (haltsafe_signer_disk_free_bytes < 1e9 or predict_linear(haltsafe_signer_disk_free_bytes[60m], 6 * 3600) < 0)
          unless on (instance) haltsafe_signer_write_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The disk of replica {{ $labels.instance }} has under 1 GB left, or will be full within six hours.
      - alert: SignerDiskSlow
        expr: >
          haltsafe_signer_log_pending_write_seconds > 1
          or histogram_quantile(0.99, rate(haltsafe_signer_log_sync_seconds_bucket[5m])) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Log writes on {{ $labels.instance }} take {{ $value | humanizeDuration }}.
      - alert: SignerWritesFail
        expr: haltsafe_signer_write_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} cannot write its registry or journal. Its disk may be full.
      - alert: SignerSlow
        expr: histogram_quantile(0.99, rate(haltsafe_signer_sign_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Signing on {{ $labels.instance }} has a p99 of {{ $value | humanizeDuration }}.
      - alert: SignerRefusesConnections
        expr: rate(haltsafe_signer_refused_connections_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} keeps refusing connections. Its log names the sender and the reason.
