# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a change of leader raises no alert
    interval: 1m
    input_series:
      - {series: 'catena_config_is_leader{instance="a"}', values: 1x5 0x5}
      - {series: 'catena_config_is_leader{instance="b"}', values: 0x5 1x5}
      - {series: 'catena_server_state{server="storage-1", rack="r", state="unreachable", mode="maintenance"}', values: 1x11}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[11m])', eval_time: 11m, exp_samples: []}

  - name: faults raise their alerts
    interval: 1m
    input_series:
      - {series: 'catena_config_is_leader{instance="a"}', values: 0x10}
      - {series: 'catena_volumes{health="unavailable"}', values: 3x10}
      - {series: catena_volumes_with_lost_blocks, values: 1x10}
      - {series: catena_recovery_heal_deadline_timestamp_seconds, values: 120x10}
      - {series: 'catena_server_state{server="storage-1", rack="r", state="unreachable", mode="active"}', values: 1x10}
      - {series: 'catena_node_info{node="gateway-1"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CatenaBlocksLost"}', value: 1}
          - {labels: '{alertname="CatenaGatewayDown"}', value: 1}
          - {labels: '{alertname="CatenaHealDeadlineMissed"}', value: 1}
          - {labels: '{alertname="CatenaNoConfigLeader"}', value: 1}
          - {labels: '{alertname="CatenaServerDown"}', value: 1}
          - {labels: '{alertname="CatenaVolumesUnavailable"}', value: 1}

  - name: the problems that remain after a rebuild raise its alert
    interval: 1m
    input_series:
      - {series: catena_config_rolled_back, values: 0x2}
      - {series: 'catena_problems{kind="config_rolled_back"}', values: 1 stale}
      - {series: 'catena_problems{kind="credentials_suspended"}', values: _ 1 stale}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="CatenaConfigRolledBack"}[5m])
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CatenaConfigRolledBack", alertstate="firing", severity="critical"}', value: 2}
