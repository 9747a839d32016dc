# Cases for `promtool test rules`. A case without exp_alerts expects none.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: USD loses one copy every five minutes, and EUR keeps two replicas
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_info{instance="a", role="ledger"}', values: 1x4 stale}
      - {series: 'hexmoor_replica_decided_position{instance="a", ledger="USD"}', values: 1x4 stale}
      - {series: 'hexmoor_node_info{instance="b", role="ledger"}', values: 1x9 stale}
      - {series: 'hexmoor_replica_decided_position{instance="b", ledger="USD"}', values: 1x9 stale}
      - {series: 'hexmoor_node_info{instance="c", role="ledger"}', values: 1x14 stale}
      - {series: 'hexmoor_replica_decided_position{instance="c", ledger="USD"}', values: 1x14 stale}
      - {series: 'hexmoor_node_info{instance="standby", role="standby"}', values: 1x19 stale}
      - {series: 'hexmoor_replica_decided_position{instance="standby", ledger="USD"}', values: 1x19 stale}
      - {series: 'hexmoor_node_info{instance="d", role="ledger"}', values: 1x1600}
      - {series: 'hexmoor_replica_decided_position{instance="d", ledger="EUR"}', values: 1x1600}
      - {series: 'hexmoor_node_info{instance="e", role="ledger"}', values: 1x1600}
      - {series: 'hexmoor_replica_decided_position{instance="e", ledger="EUR"}', values: 1x1600}
    alert_rule_test:
      - {alertname: HexmoorLedgerLostMajority, eval_time: 8m}
      - alertname: HexmoorLedgerLostMajority
        eval_time: 13m
        exp_alerts: &lost_majority
          - exp_labels: {ledger: USD, severity: critical}
            exp_annotations:
              summary: Ledger USD has fewer than two replicas.
              runbook: docs/operations.md#a-lost-majority
      - {alertname: HexmoorLedgerLostMajority, eval_time: 18m, exp_alerts: *lost_majority}
      - {alertname: HexmoorLedgerLostMajority, eval_time: 25h, exp_alerts: *lost_majority}
  - name: HexmoorNodeDown
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="hexmoor"}', values: 1x4 0x4}
    alert_rule_test:
      - {alertname: HexmoorNodeDown, eval_time: 4m}
      - alertname: HexmoorNodeDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, job: hexmoor, severity: warning}
            exp_annotations:
              summary: "a does not answer."
              runbook: docs/operations.md#a-dead-machine
  - name: HexmoorLogAtRisk
    interval: 1m
    input_series:
      - {series: 'hexmoor_raft_tolerated_failures{instance="a"}', values: 1x4 0x5}
      - {series: 'hexmoor_raft_leader{instance="a"}', values: 1x10}
      - {series: 'hexmoor_raft_tolerated_failures{instance="b"}', values: 0x10}
      - {series: 'hexmoor_raft_leader{instance="b"}', values: 0x10}
    alert_rule_test:
      - {alertname: HexmoorLogAtRisk, eval_time: 4m}
      - alertname: HexmoorLogAtRisk
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "One more failed or restarted sequencer stops all transfers."
              runbook: docs/operations.md#a-dead-machine
  - name: HexmoorLedgerAtRisk
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_info{instance="a", role="ledger"}', values: 1x4 stale}
      - {series: 'hexmoor_replica_decided_position{instance="a", ledger="USD"}', values: 1x4 stale}
      - {series: 'hexmoor_node_info{instance="b", role="ledger"}', values: 1x10}
      - {series: 'hexmoor_replica_decided_position{instance="b", ledger="USD"}', values: 1x10}
      - {series: 'hexmoor_node_info{instance="c", role="ledger"}', values: 1x10}
      - {series: 'hexmoor_replica_decided_position{instance="c", ledger="USD"}', values: 1x10}
    alert_rule_test:
      - {alertname: HexmoorLedgerAtRisk, eval_time: 4m}
      - alertname: HexmoorLedgerAtRisk
        eval_time: 9m
        exp_alerts:
          - exp_labels: {ledger: USD, severity: critical}
            exp_annotations:
              summary: "One more failed replica stops ledger USD."
              runbook: docs/operations.md#a-dead-machine
  - name: HexmoorRoleAtRisk
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_info{instance="a", role="gateway"}', values: 1x10}
      - {series: 'hexmoor_node_ready{instance="a"}', values: 1x10}
      - {series: 'hexmoor_node_info{instance="b", role="gateway"}', values: 1x10}
      - {series: 'hexmoor_node_ready{instance="b"}', values: 1x4 0x5}
    alert_rule_test:
      - {alertname: HexmoorRoleAtRisk, eval_time: 4m}
      - alertname: HexmoorRoleAtRisk
        eval_time: 9m
        exp_alerts:
          - exp_labels: {role: gateway, severity: critical}
            exp_annotations:
              summary: "One more failed gateway stops all requests."
              runbook: docs/operations.md#a-dead-machine
  - name: HexmoorNodeSlow
    interval: 1m
    input_series:
      - {series: 'hexmoor_slow_nodes{instance="a"}', values: 0x4 1x5}
    alert_rule_test:
      - {alertname: HexmoorNodeSlow, eval_time: 4m}
      - alertname: HexmoorNodeSlow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "a gets late answers from a node, which hexmoor status names."
              runbook: docs/operations.md#a-slow-node
  - name: HexmoorLatencyHigh
    interval: 30s
    input_series:
      - {series: 'hexmoor_gateway_latency_seconds_bucket{instance="a", le="0.05"}', values: 0+300x8 2400x12}
      - {series: 'hexmoor_gateway_latency_seconds_bucket{instance="a", le="0.5"}', values: 0+300x20}
      - {series: 'hexmoor_gateway_latency_seconds_bucket{instance="a", le="+Inf"}', values: 0+300x20}
    alert_rule_test:
      - {alertname: HexmoorLatencyHigh, eval_time: 4m}
      - alertname: HexmoorLatencyHigh
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The p99 latency of a is above 100 ms."
              runbook: docs/operations.md#a-slow-node
  - name: A slow node is no warning about the backup
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_info{instance="a", role="sequencer"}', values: 1x10}
      - {series: 'hexmoor_node_warnings{instance="a"}', values: 1x10}
      - {series: 'hexmoor_slow_nodes{instance="a"}', values: 1x10}
    alert_rule_test:
      - {alertname: HexmoorBackupIncomplete, eval_time: 9m}
  - name: HexmoorNodeNotReady
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_ready{instance="a"}', values: 1x9 0x9}
    alert_rule_test:
      - {alertname: HexmoorNodeNotReady, eval_time: 12m}
      - alertname: HexmoorNodeNotReady
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "a is not ready; hexmoor status says why."
              runbook: docs/operations.md#status
  - name: HexmoorNodeReportsProblems
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_ready{instance="a"}', values: 1x19}
      - {series: 'hexmoor_node_problems{instance="a"}', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: HexmoorNodeReportsProblems, eval_time: 12m}
      - alertname: HexmoorNodeReportsProblems
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "a reports a problem; see hexmoor status."
              runbook: docs/operations.md#status
  - name: HexmoorBackupIncomplete
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_info{instance="a", role="sequencer"}', values: 1x19}
      - {series: 'hexmoor_node_warnings{instance="a"}', values: 0x9 1x9}
      - {series: 'hexmoor_node_info{instance="b", role="ledger"}', values: 1x19}
      - {series: 'hexmoor_node_warnings{instance="b"}', values: 1x19}
    alert_rule_test:
      - {alertname: HexmoorBackupIncomplete, eval_time: 12m}
      - alertname: HexmoorBackupIncomplete
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "a warns about the backup; see hexmoor status."
              runbook: docs/operations.md#warnings
  - name: HexmoorNoLeader
    interval: 1m
    input_series:
      - {series: 'hexmoor_node_leader{instance="a"}', values: 1x4 0x4}
    alert_rule_test:
      - {alertname: HexmoorNoLeader, eval_time: 4m}
      - alertname: HexmoorNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No sequencer leads, so transfers are refused."
              runbook: docs/operations.md#a-lost-majority
  - name: HexmoorReplicaLagging
    interval: 1m
    input_series:
      - {series: 'hexmoor_sequencer_position{instance="b"}', values: 0+10x30}
      - {series: 'hexmoor_replica_executed_position{instance="a", ledger="USD"}', values: 0+10x9 90x20}
    alert_rule_test:
      - {alertname: HexmoorReplicaLagging, eval_time: 10m}
      - alertname: HexmoorReplicaLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: warning}
            exp_annotations:
              summary: "Ledger USD on a is over a minute behind."
              runbook: docs/operations.md#status
  - name: HexmoorReplicaRebuilt
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_rebuilds_total{instance="a", ledger="USD"}', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: HexmoorReplicaRebuilt, eval_time: 9m}
      - alertname: HexmoorReplicaRebuilt
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: warning}
            exp_annotations:
              summary: "Ledger USD on a failed an integrity check."
              runbook: docs/operations.md#a-lost-or-damaged-disk
  - name: HexmoorDiskFilling
    interval: 1m
    input_series:
      - {series: 'hexmoor_disk_free_bytes{instance="a"}', values: 1000000000000x59 1000000000000-2000000000x90}
    alert_rule_test:
      - {alertname: HexmoorDiskFilling, eval_time: 59m}
      - alertname: HexmoorDiskFilling
        eval_time: 140m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The disk of a is nearly full, or will be within a day."
              runbook: docs/operations.md#a-full-disk
  - name: HexmoorCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'hexmoor_certificate_expiry_seconds{instance="a"}', values: 7776600x19}
    alert_rule_test:
      - {alertname: HexmoorCertificateExpiring, eval_time: 9m}
      - alertname: HexmoorCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The certificate of a expires within 90 days."
              runbook: docs/operations.md#keys
  - name: HexmoorTransfersRefused
    interval: 15s
    input_series:
      - {series: 'hexmoor_gateway_operation_errors_total{code="overloaded"}', values: 0x19 0+5x19}
      - {series: 'hexmoor_gateway_operation_errors_total{code="forbidden"}', values: 0+5x39}
    alert_rule_test:
      - {alertname: HexmoorTransfersRefused, eval_time: 4m}
      - alertname: HexmoorTransfersRefused
        eval_time: 9m
        exp_alerts:
          - exp_labels: {code: overloaded, severity: critical}
            exp_annotations:
              summary: "Operations fail with overloaded."
              runbook: docs/operations.md#status
  - name: HexmoorTransfersWaiting
    interval: 15s
    input_series:
      - {series: 'hexmoor_replica_waiting_transfers{instance="a", ledger="USD"}', values: 3x39}
      - {series: 'hexmoor_replica_decided_position{instance="a", ledger="USD"}', values: 0+1x19 19x19}
    alert_rule_test:
      - {alertname: HexmoorTransfersWaiting, eval_time: 4m}
      - alertname: HexmoorTransfersWaiting
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: critical}
            exp_annotations:
              summary: "Ledger USD on a waits for another ledger."
              runbook: docs/operations.md#a-lost-majority
  - name: HexmoorNodeThreadSaturated
    interval: 15s
    input_series:
      - {series: 'hexmoor_node_busy_seconds_total{instance="a"}', values: 0+5x59 300+14x59}
    alert_rule_test:
      - {alertname: HexmoorNodeThreadSaturated, eval_time: 14m}
      - alertname: HexmoorNodeThreadSaturated
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The node thread of a is over 85% busy."
              runbook: docs/operations.md#metrics
  - name: HexmoorArchiveLagging
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_archive_lag_seconds{instance="a", ledger="USD"}', values: 30x9 130+60x20}
    alert_rule_test:
      - {alertname: HexmoorArchiveLagging, eval_time: 9m}
      - alertname: HexmoorArchiveLagging
        eval_time: 28m
        exp_alerts:
          - exp_labels: {ledger: USD, severity: warning}
            exp_annotations:
              summary: "The archive of ledger USD lags."
              runbook: docs/operations.md#warnings
  - name: HexmoorSegmentsUnconfirmed
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_archive_confirmation_wait_seconds{instance="a", ledger="USD"}', values: 30x9 90+60x20}
      - {series: 'hexmoor_replica_archive_confirmation_wait_seconds{instance="a", ledger="EUR"}', values: 0x30}
      - {series: 'hexmoor_replica_archive_lag_seconds{instance="a", ledger="USD"}', values: 0x30}
      - {series: 'hexmoor_disk_days_left{instance="a"}', values: 5x30}
    alert_rule_test:
      - {alertname: HexmoorSegmentsUnconfirmed, eval_time: 9m}
      - alertname: HexmoorSegmentsUnconfirmed
        eval_time: 28m
        exp_alerts:
          - exp_labels: {ledger: USD, severity: warning}
            exp_annotations:
              summary: "Uploaded segments of ledger USD wait for a second replica's confirmation."
              runbook: docs/operations.md#warnings
      - {alertname: HexmoorDiskRunningOut, eval_time: 20m}
      - alertname: HexmoorDiskRunningOut
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "Nothing is archived, and the disk of a will be full within a week."
              runbook: docs/operations.md#warnings
  - name: HexmoorArchiveDamaged
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_id_damaged_objects_total{instance="a", ledger="USD"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: HexmoorArchiveDamaged, eval_time: 9m}
      - alertname: HexmoorArchiveDamaged
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: critical}
            exp_annotations:
              summary: "The archive of ledger USD has a missing or damaged object."
              runbook: docs/operations.md#warnings
  - name: HexmoorColdChecksRising
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_id_cold_checks_total{instance="a", ledger="USD"}', values: 0+30000x9 600000+300000x20}
      - {series: 'hexmoor_replica_decided_total{instance="a", ledger="USD"}', values: 0+600000x30}
    alert_rule_test:
      - {alertname: HexmoorColdChecksRising, eval_time: 9m}
      - alertname: HexmoorColdChecksRising
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: warning}
            exp_annotations:
              summary: "Over a tenth of the operations of ledger USD need a cold id check."
              runbook: docs/operations.md#warnings
  - name: HexmoorColdChecksStalled
    interval: 1m
    input_series:
      - {series: 'hexmoor_replica_id_check_delay_seconds{instance="a", ledger="USD"}', values: 1x9 60+60x20}
    alert_rule_test:
      - {alertname: HexmoorColdChecksStalled, eval_time: 9m}
      - alertname: HexmoorColdChecksStalled
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, ledger: USD, severity: critical}
            exp_annotations:
              summary: "An id check of ledger USD waits for the archive or the disk."
              runbook: docs/operations.md#warnings
  - name: HexmoorDiskRunningOut
    interval: 1m
    input_series:
      - {series: 'hexmoor_disk_days_left{instance="a"}', values: 30x9 5x20}
      - {series: 'hexmoor_disk_days_left{instance="archiving"}', values: 5x30}
      - {series: 'hexmoor_replica_archive_lag_seconds{instance="archiving", ledger="USD"}', values: 30x30}
    alert_rule_test:
      - {alertname: HexmoorDiskRunningOut, eval_time: 9m}
      - alertname: HexmoorDiskRunningOut
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "Nothing is archived, and the disk of a will be full within a week."
              runbook: docs/operations.md#warnings
  - name: HexmoorRepairBlocked
    interval: 1m
    input_series:
      - {series: 'hexmoor_repair_blocked_nodes{instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: HexmoorRepairBlocked, eval_time: 9m}
      - alertname: HexmoorRepairBlocked
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "No node can take the work of a failed or drained one, which hexmoor status names."
              runbook: docs/operations.md#warnings
  - name: HexmoorRepairPaused
    interval: 1m
    input_series:
      - {series: 'hexmoor_repair_paused{instance="a"}', values: 1x300}
    alert_rule_test:
      - {alertname: HexmoorRepairPaused, eval_time: 200m}
      - alertname: HexmoorRepairPaused
        eval_time: 250m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "Automatic repair has been paused for four hours."
              runbook: docs/operations.md#warnings
  - name: HexmoorHeapRunningOut
    interval: 1m
    input_series:
      - {series: 'hexmoor_account_heap_ratio{instance="a"}', values: 0.7x9 0.85x20}
    alert_rule_test:
      - {alertname: HexmoorHeapRunningOut, eval_time: 9m}
      - alertname: HexmoorHeapRunningOut
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "Accounts take over 80% of their heap on a."
              runbook: docs/operations.md#warnings
  - name: HexmoorSequencerClockWrong
    interval: 1m
    input_series:
      - {series: 'hexmoor_raft_clock_offset_seconds{instance="a"}', values: 0.01x9 -0.2x20}
    alert_rule_test:
      - {alertname: HexmoorSequencerClockWrong, eval_time: 9m}
      - alertname: HexmoorSequencerClockWrong
        eval_time: 28m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The clock of a differs from the sequencers' median by over 100 ms."
              runbook: docs/operations.md#metrics
