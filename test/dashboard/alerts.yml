# Input of `promtool test rules`. All is well for five minutes. Then two standbys stop, one node is cut off, and one key is jailed.
rule_files: [../../deploy/prometheus/node-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="haltsafe-node",instance="standby-1"}', values: 1x5 0x5}
      - {series: 'up{job="haltsafe-node",instance="standby-2"}', values: 1x5 0x5}
      - {series: 'haltsafe_node_catching_up{instance="primary-1"}', values: 0+0x10}
      - {series: 'haltsafe_node_may_be_isolated{instance="primary-1"}', values: 0+0x5 1x5}
      - {series: 'haltsafe_node_mempool_dropped_total{instance="primary-1",reason="evicted"}', values: 0+0x5 9+9x5}
      - {series: 'haltsafe_node_key_info{instance="primary-1",address="A"}', values: 1x10}
      - {series: 'haltsafe_node_key_downtime_ratio{instance="primary-1"}', values: 0+0x5 0.9x5}
      - {series: 'haltsafe_node_key_jailed{instance="primary-1"}', values: 0+0x8 1x2}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="NodeBehind"}', value: 1}
          - {labels: '{alertname="NodeDropsTransactions"}', value: 1}
          - {labels: '{alertname="KeyNearJail"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"Key.*"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KeyJailed"}', value: 1}
