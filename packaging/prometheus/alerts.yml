# Prometheus alert rules for one Catena zone. docs/runbook.md has a section for each alert.
groups:
  - name: catena
    rules:
      - alert: CatenaVolumesUnavailable
        expr: max(catena_volumes{health="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes cannot serve I/O."
          runbook: docs/runbook.md#catenavolumesunavailable
      - alert: CatenaVolumesHaveOneCopy
        expr: max(catena_volumes_by_copies{copies="1"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have one reachable copy."
          runbook: docs/runbook.md#catenavolumeshaveonecopy
      - alert: CatenaVolumesDegraded
        expr: max(catena_volumes{health="degraded"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes lack their third copy."
          runbook: docs/runbook.md#catenavolumesdegraded
      - alert: CatenaHealDeadlineMissed
        expr: time() > max(catena_recovery_heal_deadline_timestamp_seconds)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Recovery has passed its published deadline."
          runbook: docs/runbook.md#catenahealdeadlinemissed
      - alert: CatenaRecoveryBlocked
        expr: max(catena_recovery_blocked_volumes) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes need a copy that fits on no server."
          runbook: docs/runbook.md#catenarecoveryblocked
      - alert: CatenaRecoveryPaused
        expr: max(catena_recovery_paused) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Recovery is paused."
          runbook: docs/runbook.md#catenarecoverypaused
      - alert: CatenaGuardDisabled
        expr: max by (setting) (catena_recovery_guard_disabled) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.setting }} switches a guard off."
          runbook: docs/runbook.md#catenaguarddisabled
      - alert: CatenaVolumesUnderspread
        expr: max(catena_volumes_underspread) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes use fewer rows, racks or hosts than the zone has."
          runbook: docs/runbook.md#catenavolumesunderspread
      - alert: CatenaCorrelatedFault
        expr: max(catena_recovery_correlated_fault) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A whole rack or over 10% of the servers are unreachable."
          runbook: docs/runbook.md#catenacorrelatedfault
      - alert: CatenaServerDown
        expr: max by (server, rack) (catena_server_state{state=~"unreachable|held_down", mode!="maintenance"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.rack }} is unreachable or held down."
          runbook: docs/runbook.md#catenaserverdown
      - alert: CatenaDiskFailed
        expr: max by (server, rack) (catena_server_state{state="disk_failed"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.server }} in {{ $labels.rack }} has failed."
          runbook: docs/runbook.md#catenadiskfailed
      - alert: CatenaBlocksLost
        expr: max(catena_volumes_with_lost_blocks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have blocks that are damaged on every copy."
          runbook: docs/runbook.md#catenablockslost
      - alert: CatenaBlocksRepaired
        expr: max by (server) (increase(catena_server_repaired_blocks_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has repaired damaged blocks."
          runbook: docs/runbook.md#catenablocksrepaired
      - alert: CatenaSpaceLow
        expr: max(catena_space_used_bytes / catena_space_capacity_bytes) > 0.88
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The zone is {{ $value | humanizePercentage }} full."
          runbook: docs/runbook.md#catenaspacelow
      - alert: CatenaServerFull
        expr: max by (server) (catena_server_used_bytes / catena_server_capacity_bytes) > 0.95
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} is {{ $value | humanizePercentage }} full."
          runbook: docs/runbook.md#catenaserverfull
      - alert: CatenaNoConfigLeader
        expr: absent(catena_config_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The config service has no leader."
          runbook: docs/runbook.md#catenanoconfigleader
      - alert: CatenaConfigReplicaDown
        expr: min by (replica) (catena_config_replica_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is unreachable."
          runbook: docs/runbook.md#catenaconfigreplicadown
      - alert: CatenaEtcdMemberUnhealthy
        expr: min by (replica) (catena_etcd_member_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member of {{ $labels.replica }} does not vote or has an alarm."
          runbook: docs/runbook.md#catenaetcdmemberunhealthy
      - alert: CatenaConfigRolledBack
        expr: max(catena_config_rolled_back or catena_problems{kind=~"config_empty|config_rolled_back|credentials_suspended|credentials_lost"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The metadata store is empty or behind the storage servers, or its rebuild has suspended credentials."
          runbook: docs/runbook.md#catenaconfigrolledback
      - alert: CatenaConfigOverloaded
        expr: sum(rate(catena_config_shed_requests_total[5m])) > 0.01 * sum(rate(catena_config_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The config service sheds over 1% of its requests."
          runbook: docs/runbook.md#catenaconfigoverloaded
      - alert: CatenaGuestIoStalled
        expr: sum by (instance) (catena_gateway_stalled_volumes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "I/O of {{ $value }} volumes waits at {{ $labels.instance }}."
          runbook: docs/runbook.md#catenaguestiostalled
      - alert: CatenaGuestLatencyHigh
        expr: max(catena_problems{kind="guest_latency"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of guests' writes is three times its usual value."
          runbook: docs/runbook.md#catenaguestlatencyhigh
      - alert: CatenaCertificateExpiring
        expr: max(catena_problems{kind="certificate_expiry"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "A certificate expires within 90 days."
          runbook: docs/runbook.md#catenacertificateexpiring
      - alert: CatenaGuestErrors
        expr: sum by (instance, error) (increase(catena_gateway_errors_total{error=~"EIO|ENOSPC"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Guests at {{ $labels.instance }} have received {{ $labels.error }}."
          runbook: docs/runbook.md#catenaguesterrors
      - alert: CatenaGatewayDown
        expr: max_over_time(catena_node_info{node=~"gateway-.*"}[1h]) unless catena_node_info
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has stopped serving metrics."
          runbook: docs/runbook.md#catenagatewaydown
