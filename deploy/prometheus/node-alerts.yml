# Alert rules for nodes that Prometheus scrapes under the job name "haltsafe-node". Each rule raises one
# alert however many nodes it concerns; `haltsafe node status` lists them. See docs/operating/monitoring.md.
# A rule is silent while an alert of signer-alerts.yml explains the same symptom.
groups:
  - name: haltsafe-node
    rules:
      # The key of each node that has stopped answering.
      - record: down:haltsafe_node_key_info
        expr: >
          max by (instance, address) (last_over_time(haltsafe_node_key_info[5m]) or down:haltsafe_node_key_info)
          and on (instance) up{job="haltsafe-node"} == 0
      - alert: NodeDown
        expr: >
          count(up{job="haltsafe-node"} == 0 unless on (instance) (down:haltsafe_node_key_info and on (address) (
          haltsafe_signer_key_nodes and on (cluster, key) key:haltsafe_signer_in_service
          unless on (cluster, key) haltsafe_signer_key_nodes > 0)))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes do not answer."
      - alert: NodeBehind
        expr: >
          count(haltsafe_node_catching_up > 0 or (haltsafe_node_may_be_isolated > 0
          unless on () ALERTS{alertname=~"Signer(ChainHalted|HasNoMajority|KeysFenced|KeysIsolated)"}))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are catching up or may be isolated."
      - alert: NodeDropsTransactions
        expr: sum(increase(haltsafe_node_mempool_dropped_total{reason=~"evicted|expired"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Nodes have dropped about {{ $value | humanize }} accepted transactions in five minutes.
      - alert: KeyNearJail
        expr: >
          count(max by (address) (haltsafe_node_key_downtime_ratio > 0.5 unless haltsafe_node_key_jailed == 1))
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys have missed over half of the blocks that would jail them."
      - record: jailed:haltsafe_node_keys
        expr: count(max by (address) (haltsafe_node_key_jailed == 1))
      - alert: KeyJailed
        expr: jailed:haltsafe_node_keys
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys are jailed."
