rule_files: [../../../deploy/prometheus/signer-alerts.yml, ../../../deploy/prometheus/node-alerts.yml]
group_eval_order: [haltsafe-signer, haltsafe-node]
evaluation_interval: 15s
tests:
  - name: one replica takes a key without a node for moved
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", instance="a"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", instance="a"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_moved{key="one", instance="a"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_moved{key="one", instance="b"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_moved{key="one", instance="w"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="SignerKeysHaveNoNode"}', value: 1}]

  - name: a key without a node loses its power
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one"}', values: 9+0x40}
      - {series: 'haltsafe_signer_key_nodes{key="one"}', values: 0+0x40}
      - {series: 'haltsafe_signer_key_inactive{key="one"}', values: 0+0x20 1+0x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m15s
        exp_samples: [{labels: '{alertname="SignerKeysInactive"}', value: 1}]

  # The next two are expected failures (docs/known-issues.md). The first should only warn, and the second be critical.
  - name: the old key of a rotation still has a node
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="old"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="old"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="old"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_inactive{key="old"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="SignerKeysNotAdvancing", severity="critical"}', value: 1}]

  - name: a key stays at its stop height on a live chain
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one"}', values: 9+0x140}
      - {series: 'haltsafe_signer_key_nodes{key="one"}', values: 1+0x140}
      - {series: 'haltsafe_signer_key_fenced{key="one"}', values: 0+0x140}
      - {series: 'haltsafe_signer_key_chain_halted{key="one"}', values: 0+0x140}
      - {series: 'haltsafe_signer_key_stop_planned{key="one"}', values: 1+0x140}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="SignerPlannedStopIsLong", severity="warning"}', value: 1}]

  - name: one key is jailed, and another does not advance
    interval: 15s
    input_series:
      - {series: 'haltsafe_node_key_info{instance="node", address="1"}', values: 1+0x20}
      - {series: 'haltsafe_node_key_jailed{instance="node", address="1"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_mark_height{key="two", address="2"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="two", address="2"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="two", address="2"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeyJailed"}', value: 1}
          - {labels: '{alertname="SignerKeysNotAdvancing"}', value: 1}

  - name: one key is fenced, and the chain of another is halted
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="one"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_mark_height{key="two"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="two"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="two"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_chain_halted{key="two"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SignerKeysFenced"}', value: 1}
          - {labels: '{alertname="SignerChainHalted"}', value: 1}

  - name: the node of one replica is cut off, and the key signs through another
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", instance="b"}', values: 9+1x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", instance="b"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="one", instance="b"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", instance="b"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", instance="a"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", instance="a"}', values: 1+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}

  - name: a sentry is down, one key has no node, and another has lost its standby
    interval: 15s
    input_series:
      - {series: 'up{job="haltsafe-node", instance="sentry"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_mark_height{key="one", address="1"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", address="1"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_mark_height{key="two", address="2"}', values: 9+1x20}
      - {series: 'haltsafe_signer_key_nodes{key="two", address="2"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="two", address="2"}', values: 0+0x20}
      - {series: 'haltsafe_signer_node_connected{key="two", address="2", node="standby"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="SignerKeysHaveNoNode"}', value: 1}
          - {labels: '{alertname="SignerNodesDown"}', value: 1}

  - name: only the node of a fenced replica sees new blocks
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", instance="a"}', values: 9+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", instance="a"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="one", instance="a"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", instance="a"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_may_be_isolated{key="one", instance="a"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one", instance="b"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_fenced{key="one", instance="b"}', values: 1+0x20}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", instance="b"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="SignerKeysIsolated"}', value: 1}]

  - name: a planned halt raises no alert
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+0x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", chain_id="hub"}', values: 1+0x160}
      - {series: 'haltsafe_signer_key_stop_planned{key="one", chain_id="hub"}', values: 1+0x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: a planned halt lasts
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+0x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_key_chain_halted{key="one", chain_id="hub"}', values: 1+0x160}
      - {series: 'haltsafe_signer_key_stop_planned{key="one", chain_id="hub"}', values: 1+0x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="SignerPlannedStopIsLong"}', value: 1}]

  - name: each node asks one key holder
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+1x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_node_lag_blocks{key="one", chain_id="hub", node="standby", instance="a"}', values: 0+1x160}
      - {series: 'haltsafe_signer_node_lag_blocks{key="one", chain_id="hub", node="standby", instance="b"}', values: 1+0x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a standby is behind
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+1x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_node_lag_blocks{key="one", chain_id="hub", node="standby", instance="b"}', values: 0+1x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SignerStandbyBehind"}', value: 1}]

  - name: a replica returns, and learns of an old miss only after its first scrape
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+1x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_key_last_missed_height{key="one", chain_id="hub", instance="a"}', values: 5+0x79 80+0x80}
      - {series: 'haltsafe_signer_key_last_missed_height{key="one", chain_id="hub", instance="b"}', values: _x32 0 5+0x126}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples: [{labels: '{alertname="SignerKeysMissedBlocks"}', value: 1}]

  - name: a key that should sign has neither a mark nor a node
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_nodes{key="one"}', values: 0+0x20}
      - {series: 'haltsafe_signer_key_in_service{key="one"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="SignerKeysHaveNoNode"}', value: 1}]

  - name: a proposal is lost
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+1x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_key_lost_proposals_total{key="one", chain_id="hub", cause="signed_late"}', values: 0+0x20 1+0x100}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SignerKeysLostProposals"}', value: 1}]

  - name: both replicas reach the same one of two RPCs
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_key_mark_height{key="one", chain_id="hub"}', values: 9+1x160}
      - {series: 'haltsafe_signer_key_nodes{key="one", chain_id="hub"}', values: 2+0x160}
      - {series: 'haltsafe_signer_key_fenced{key="one", chain_id="hub"}', values: 0+0x160}
      - {series: 'haltsafe_signer_chain_rpc_up{chain_id="hub", rpc="one", instance="a"}', values: 1+0x160}
      - {series: 'haltsafe_signer_chain_rpc_up{chain_id="hub", rpc="one", instance="b"}', values: 1+0x160}
      - {series: 'haltsafe_signer_chain_rpc_up{chain_id="hub", rpc="two", instance="b"}', values: 0+0x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SignerChainHasOneRPC"}', value: 1}]

  - name: a disk fills
    interval: 15s
    input_series:
      - {series: 'haltsafe_signer_disk_free_bytes', values: 9000000000-10000000x160}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SignerDiskFilling"}', value: 1}]
