# Alert rules for signer replicas that Prometheus scrapes under the job name "haltsafe-signer".
# `haltsafe signer status` explains each condition. docs/signer-metrics.md lists the metrics.
groups:
  - name: haltsafe-signer
    rules:
      - alert: SignerKeyCannotSign
        expr: min by (address, key) (haltsafe_signer_key_fenced) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Key {{ $labels.key }} is fenced on every replica.
      - alert: SignerKeyNotAdvancing
        expr: >
          max by (address, key) (changes(haltsafe_signer_key_mark_height[1m])) == 0
          unless max by (address, key) (haltsafe_signer_key_chain_halted) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Key {{ $labels.key }} has signed no new height for two minutes.
      - alert: SignerKeyHasNoNode
        expr: max by (address, key) (haltsafe_signer_key_nodes) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node is connected for key {{ $labels.key }}.
      - alert: SignerChainHalted
        expr: max(haltsafe_signer_key_chain_halted) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The nodes of at least one key report that their chain is halted.
      - alert: SignerReplicaDown
        expr: up{job="haltsafe-signer"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} does not answer.
      - alert: SignerPeerUnreachable
        expr: haltsafe_signer_peer_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} does not hear replica {{ $labels.peer }}.
      - alert: SignerHasNoSpareReplica
        expr: >
          count(max by (address) (haltsafe_signer_key_spare_replicas and on (instance) haltsafe_signer_peer_up) == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One more replica failure would stop {{ $value }} keys.
      - alert: SignerKeyMissedBlocks
        expr: max by (address, key) (delta(haltsafe_signer_key_last_missed_height[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Key {{ $labels.key }} has missed a block in the last five minutes.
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
