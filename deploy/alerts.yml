# Prometheus alert rules for one cluster, scraped as job "hexmoor".
groups:
  - name: hexmoor
    rules:
      - alert: HexmoorNodeDown
        expr: up{job="hexmoor"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operations.md#a-dead-machine
      - alert: HexmoorNodeNotReady
        expr: hexmoor_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; hexmoor status says why."
          runbook: docs/operations.md#status
      - alert: HexmoorNodeReportsProblems
        expr: hexmoor_node_problems > 0 and hexmoor_node_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a problem; see hexmoor status."
          runbook: docs/operations.md#status
      - alert: HexmoorNoLeader
        expr: absent(hexmoor_node_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No sequencer leads, so transfers are refused."
          runbook: docs/operations.md#a-lost-majority
      # A ledger with no running replica has no series of its own. Ledgers are never removed, so this rule retains them.
      - record: hexmoor:ledger_seen
        expr: group by (ledger) (hexmoor_replica_decided_position or last_over_time(hexmoor:ledger_seen[1d]))
      - alert: HexmoorLedgerLostMajority
        expr: >-
          hexmoor:ledger_seen unless on (ledger)
          count by (ledger) (hexmoor_replica_decided_position and on (instance) hexmoor_node_info{role="ledger"}) >= 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} has fewer than two replicas."
          runbook: docs/operations.md#a-lost-majority
      - alert: HexmoorLogAtRisk
        expr: hexmoor_raft_tolerated_failures == 0 and hexmoor_raft_leader == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failed or restarted sequencer stops all transfers."
          runbook: docs/operations.md#a-dead-machine
      - alert: HexmoorLedgerAtRisk
        expr: count by (ledger) (hexmoor_replica_decided_position and on (instance) hexmoor_node_info{role="ledger"}) == 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failed replica stops ledger {{ $labels.ledger }}."
          runbook: docs/operations.md#a-dead-machine
      - alert: HexmoorRoleAtRisk
        expr: count by (role) (hexmoor_node_info{role=~"gateway|relay"} and on (instance) hexmoor_node_ready == 1) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failed {{ $labels.role }} stops all requests."
          runbook: docs/operations.md#a-dead-machine
      - alert: HexmoorLatencyHigh
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hexmoor_gateway_latency_seconds_bucket[1m]))) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of {{ $labels.instance }} is above 100 ms."
          runbook: docs/operations.md#a-slow-node
      - alert: HexmoorNodeSlow
        expr: hexmoor_slow_nodes > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets late answers from a node, which hexmoor status names."
          runbook: docs/operations.md#a-slow-node
      - alert: HexmoorRepairBlocked
        expr: hexmoor_repair_blocked_nodes > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No node can take the work of a failed or drained one, which hexmoor status names."
          runbook: docs/operations.md#warnings
      - alert: HexmoorRepairPaused
        expr: hexmoor_repair_paused > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Automatic repair has been paused for four hours."
          runbook: docs/operations.md#warnings
      - alert: HexmoorTransfersRefused
        expr: sum by (code) (rate(hexmoor_gateway_operation_errors_total{code=~"ledger_unavailable|sequencer_unavailable|overloaded|timeout"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Operations fail with {{ $labels.code }}."
          runbook: docs/operations.md#status
      - alert: HexmoorTransfersWaiting
        expr: hexmoor_replica_waiting_transfers > 0 and delta(hexmoor_replica_decided_position[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.ledger }} on {{ $labels.instance }} waits for another ledger."
          runbook: docs/operations.md#a-lost-majority
      - alert: HexmoorReplicaLagging
        expr: hexmoor_replica_executed_position < on () group_left max(hexmoor_sequencer_position offset 1m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} on {{ $labels.instance }} is over a minute behind."
          runbook: docs/operations.md#status
      - alert: HexmoorReplicaRebuilt
        expr: increase(hexmoor_replica_rebuilds_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Ledger {{ $labels.ledger }} on {{ $labels.instance }} failed an integrity check."
          runbook: docs/operations.md#a-lost-or-damaged-disk
      - alert: HexmoorDiskFilling
        expr: predict_linear(hexmoor_disk_free_bytes[1h], 24 * 3600) < 0 or hexmoor_disk_free_bytes < 4e9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."
          runbook: docs/operations.md#a-full-disk
      - alert: HexmoorArchiveLagging
        expr: min by (ledger) (hexmoor_replica_archive_lag_seconds) > 60 or min by (ledger) (hexmoor_replica_id_unarchived_files and hexmoor_replica_archive_lag_seconds) > 64
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive of ledger {{ $labels.ledger }} lags."
          runbook: docs/operations.md#warnings
      - alert: HexmoorSegmentsUnconfirmed
        expr: max by (ledger) (hexmoor_replica_archive_confirmation_wait_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Uploaded segments of ledger {{ $labels.ledger }} wait for a second replica's confirmation."
          runbook: docs/operations.md#warnings
      - alert: HexmoorArchivedStateLagging
        expr: max(hexmoor_sequencer_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archived tokens and configuration lag, or a sequencer cannot read them."
          runbook: docs/operations.md#warnings
      - alert: HexmoorArchiveDamaged
        expr: increase(hexmoor_replica_archive_damaged_objects_total[1h]) > 0 or increase(hexmoor_replica_id_damaged_objects_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The archive of ledger {{ $labels.ledger }} has a missing or damaged object."
          runbook: docs/operations.md#warnings
      - alert: HexmoorBackupIncomplete
        # The other warnings of a sequencer concern the backup. The replicas' warnings have alerts of their own.
        expr: hexmoor_node_warnings > 0 and on (instance) hexmoor_node_info{role="sequencer"} unless on (instance) hexmoor_node_warnings == on (instance) sum by (instance) ({__name__=~"hexmoor_slow_nodes|hexmoor_repair_blocked_nodes|hexmoor_repair_paused"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} warns about the backup; see hexmoor status."
          runbook: docs/operations.md#warnings
      - alert: HexmoorColdChecksRising
        expr: rate(hexmoor_replica_id_cold_checks_total[5m]) > 100 + 0.1 * rate(hexmoor_replica_decided_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the operations of ledger {{ $labels.ledger }} need a cold id check."
          runbook: docs/operations.md#warnings
      - alert: HexmoorColdChecksStalled
        expr: hexmoor_replica_id_check_delay_seconds > 5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "An id check of ledger {{ $labels.ledger }} waits for the archive or the disk."
          runbook: docs/operations.md#warnings
      - alert: HexmoorDiskRunningOut
        expr: >-
          hexmoor_disk_days_left < 7 unless on (instance)
          (max by (instance) (hexmoor_replica_archive_lag_seconds) <= 60
          unless on (instance) hexmoor_replica_archive_confirmation_wait_seconds > 60)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nothing is archived, and the disk of {{ $labels.instance }} will be full within a week."
          runbook: docs/operations.md#warnings
      - alert: HexmoorHeapRunningOut
        expr: hexmoor_account_heap_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Accounts take over 80% of their heap on {{ $labels.instance }}."
          runbook: docs/operations.md#warnings
      - alert: HexmoorNodeThreadSaturated
        expr: rate(hexmoor_node_busy_seconds_total[1m]) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node thread of {{ $labels.instance }} is over 85% busy."
          runbook: docs/operations.md#metrics
      - alert: HexmoorSequencerClockWrong
        expr: abs(hexmoor_raft_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the sequencers' median by over 100 ms."
          runbook: docs/operations.md#metrics
      - alert: HexmoorBatchTimeAhead
        expr: hexmoor_log_time_ahead_seconds > 1
        labels: {severity: critical}
        annotations:
          summary: "Batch time is over 1 s ahead of the clock of {{ $labels.instance }}. If that clock is right, transfers expire early."
          runbook: docs/operations.md#metrics
      - alert: HexmoorCertificateExpiring
        expr: hexmoor_certificate_expiry_seconds - time() < 90 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 90 days."
          runbook: docs/operations.md#keys
