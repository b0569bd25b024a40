# Alert rules for signer replicas that Prometheus scrapes under the job name "haltsafe-signer". With several clusters,
# give the targets of each a "cluster" label. One cause raises one alert, however many keys it affects.
# `haltsafe signer status` names the keys and the remedy. See docs/operating/monitoring.md.
groups:
  - name: haltsafe-signer
    rules:
      - record: cluster:haltsafe_signer_no_majority
        expr: avg by (cluster) (up{job="haltsafe-signer"}) <= 0.5
      # One series for each key that has signed or has a node, and is still in a cluster that has its majority.
      - record: key:haltsafe_signer_in_service
        expr: >
          max by (cluster, key) (haltsafe_signer_key_mark_height + haltsafe_signer_key_nodes) > 0
          unless on (cluster, key) haltsafe_signer_key_moved == 1
          unless on (cluster) cluster:haltsafe_signer_no_majority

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
      - alert: SignerKeysFenced
        expr: >
          count by (cluster) (key:haltsafe_signer_in_service and on (cluster, key) haltsafe_signer_key_nodes > 0
          unless on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key) haltsafe_signer_key_stopped == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys are fenced on every replica."

      # Each rule from here on is silent while an alert above it, or of node-alerts.yml, explains the same symptom.
      - alert: SignerChainHalted
        expr: >
          max by (cluster) (haltsafe_signer_key_chain_halted) == 1
          unless on (cluster) ALERTS{alertname=~"SignerHasNoMajority|SignerKeys(UsedElsewhere|Fenced)"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The nodes of at least one key report that their chain is halted.
      - alert: SignerKeysNotAdvancing
        expr: >
          count by (cluster) (key:haltsafe_signer_in_service
          and on (cluster, key) haltsafe_signer_key_mark_height * haltsafe_signer_key_nodes > 0
          and on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key) haltsafe_signer_key_chain_halted == 1
          unless on (cluster, key) changes(haltsafe_signer_key_mark_height[1m]) > 0)
          > scalar(jailed:haltsafe_node_keys or on () vector(0))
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
      - alert: SignerHasNoSpareReplica
        expr: >
          count by (cluster) (key:haltsafe_signer_in_service and on (cluster) haltsafe_signer_peer_up
          and on (cluster, key) haltsafe_signer_key_fenced == 0
          unless on (cluster, key) haltsafe_signer_key_spare_replicas > 0)
          unless on (cluster) ALERTS{alertname=~"Signer(ReplicaDown|PeerUnreachable)"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One more replica failure would stop {{ $value }} keys.
      - alert: SignerNodesDown
        expr: >
          count by (cluster) (
          max by (cluster, key, node) (haltsafe_signer_node_connected or haltsafe_signer_privval_connected) == 0
          and on (cluster, key) key:haltsafe_signer_in_service and on (cluster, key) haltsafe_signer_key_nodes > 0)
          > scalar(count(up{job="haltsafe-node"} == 0) or vector(0))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are not connected. Their keys sign through another node."
      - alert: SignerKeysMissedBlocks
        expr: >
          count by (cluster) (max by (cluster, key) (delta(haltsafe_signer_key_last_missed_height[5m])) > 0)
          unless on (cluster) ALERTS{alertname=~"Signer.*", severity="critical"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys have missed a block in the last five minutes."
      - alert: SignerDiskSlow
        expr: >
          haltsafe_signer_log_pending_write_seconds > 1
          or histogram_quantile(0.99, rate(haltsafe_signer_log_sync_seconds_bucket[5m])) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Log writes on {{ $labels.instance }} take {{ $value | humanizeDuration }}.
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
