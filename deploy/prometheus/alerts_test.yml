# Run with `promtool test rules alerts_test.yml`. Each alert must fire for the instance "bad" and not for "good".
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: gauges
    interval: 10s
    input_series:
      - { series: 'up{job="readset-storage", instance="bad"}', values: 0x200 }
      - { series: 'up{job="readset-server", instance="good"}', values: 1x117 0 0 1x80 }
      - { series: 'readset_storage_under_replicated_regions{instance="bad"}', values: 3x200 }
      - { series: 'readset_storage_filesystem_available_bytes{instance="bad"}', values: 10x200 }
      - { series: 'readset_storage_filesystem_available_bytes{instance="good"}', values: 40x200 }
      - { series: 'readset_storage_filesystem_size_bytes{instance="bad"}', values: 100x200 }
      - { series: 'readset_storage_filesystem_size_bytes{instance="good"}', values: 100x200 }
      - { series: 'readset_storage_level0_sublevels{instance="bad"}', values: 90x200 }
      - { series: 'readset_storage_level0_sublevels{instance="good"}', values: 8x200 }
      - { series: 'process_start_time_seconds{job="readset-server", instance="bad"}', values: 1x20 2x20 3x20 4x20 5x120 }
      - { series: 'process_start_time_seconds{job="readset-server", instance="good"}', values: 1x20 2x20 3x20 4x140 }
      - { series: 'readset_storage_leaderless_replicas{instance="bad"}', values: 2x200 }
      - { series: 'readset_storage_leaderless_replicas{instance="good"}', values: 0x118 2 2 0x80 }
      - { series: 'readset_storage_frontier_hold_seconds{instance="bad", reason="LOCK"}', values: 0+10x200 }
      - { series: 'readset_storage_frontier_hold_seconds{instance="good", reason="LOCK"}', values: 0.5x200 }
      - { series: 'readset_kv_unreachable_nodes{instance="bad"}', values: 1x200 }
      - { series: 'readset_kv_unreachable_nodes{instance="good"}', values: 0x200 }
      - { series: 'readset_node_certificate_expiry_timestamp_seconds{instance="bad"}', values: 2000000x200 }
      - { series: 'readset_node_certificate_expiry_timestamp_seconds{instance="good"}', values: 3000000x200 }
      - { series: 'process_open_fds{job="readset-server", instance="bad"}', values: 900x200 }
      - { series: 'process_open_fds{job="readset-server", instance="good"}', values: 500x200 }
      - { series: 'process_max_fds{job="readset-server", instance="bad"}', values: 1000x200 }
      - { series: 'process_max_fds{job="readset-server", instance="good"}', values: 1000x200 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ReadsetNodeDown", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetRegionsUnderReplicated"}', value: 1 }
          - { labels: '{alertname="ReadsetDiskFilling", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetCompactionsBehind", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetProcessRestarting", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetRegionWithoutMajority", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetLockHeld", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetStorageNodeUnreachable", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetCertificateExpiring", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetOutOfFileDescriptors", instance="bad"}', value: 1 }

  - name: counters and histograms
    interval: 10s
    input_series:
      - { series: 'readset_storage_sync_seconds_bucket{instance="bad", le="0.128"}', values: 0+90x200 }
      - { series: 'readset_storage_sync_seconds_bucket{instance="bad", le="+Inf"}', values: 0+100x200 }
      - { series: 'readset_storage_sync_seconds_bucket{instance="good", le="0.004"}', values: 0+100x200 }
      - { series: 'readset_storage_sync_seconds_bucket{instance="good", le="+Inf"}', values: 0+100x200 }
      - { series: 'readset_commit_to_push_seconds_bucket{instance="bad", le="4"}', values: 0+99x200 }
      - { series: 'readset_commit_to_push_seconds_bucket{instance="bad", le="+Inf"}', values: 0+100x200 }
      - { series: 'readset_commit_to_push_seconds_bucket{instance="good", le="0.064"}', values: 0+100x200 }
      - { series: 'readset_commit_to_push_seconds_bucket{instance="good", le="+Inf"}', values: 0+100x200 }
      - { series: 'readset_kv_feed_resets_total{instance="bad"}', values: 0+1x200 }
      - { series: 'readset_kv_feed_resets_total{instance="good"}', values: 0x100 1x100 }
      - { series: 'readset_stale_notices_total{instance="bad"}', values: 0+1x200 }
      - { series: 'readset_stale_notices_total{instance="good"}', values: 0x116 50x80 }
      - { series: 'readset_gateway_requests_total{instance="bad", type="mutation", code="overloaded"}', values: 0+5x200 }
      - { series: 'readset_gateway_requests_total{instance="good", type="mutation", code="overloaded"}', values: 0x116 50x80 }
      - { series: 'readset_gateway_requests_total{instance="good", type="mutation", code="ok"}', values: 0+5x200 }
      - { series: 'readset_storage_refusals_total{instance="bad", code="OVERLOADED"}', values: 0+5x200 }
      - { series: 'readset_storage_refusals_total{instance="good", code="CONFLICT"}', values: 0+5x200 }
      - { series: 'readset_mutation_failures_total{instance="bad", code="unavailable"}', values: 0+5x200 }
      - { series: 'readset_mutation_failures_total{instance="good", code="invalid_arguments"}', values: 0+5x200 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ReadsetSlowDisk", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetPushesLate", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetFeedResets", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetSubscriptionsStale", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetServerOverloaded", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetStorageOverloaded", instance="bad"}', value: 1 }
          - { labels: '{alertname="ReadsetMutationsFailing", instance="bad"}', value: 1 }

  - name: a single patch mismatch
    interval: 10s
    input_series:
      - { series: 'readset_query_patch_mismatches_total{instance="bad"}', values: 0x110 1x90 }
      - { series: 'readset_query_patch_mismatches_total{instance="good"}', values: 0x200 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ReadsetPatchMismatch", instance="bad"}', value: 1 }

  - name: the first expired request of a process
    interval: 10s
    input_series:
      - { series: 'readset_gateway_requests_total{instance="bad", type="mutation", code="request_expired"}', values: _x110 1x90 }
      - { series: 'readset_gateway_requests_total{instance="good", type="mutation", code="request_expired"}', values: 1x200 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ReadsetRequestsExpired", instance="bad"}', value: 1 }

  - name: a frontier whose holder changes
    interval: 10s
    input_series:
      - { series: 'readset_frontier_lag_seconds{instance="bad"}', values: 5x6 }
      - { series: 'readset_frontier_lag_seconds{instance="good"}', values: 0.02x6 }
      - { series: 'readset_frontier_holder_info{instance="bad", holder="region 7"}', values: 1 1 stale _ 1 1 stale }
      - { series: 'readset_frontier_holder_info{instance="bad", holder="region 9"}', values: _ _ 1 1 stale _ 1 }
      - { series: 'readset_frontier_holder_info{instance="good", holder="none"}', values: 1x6 }
    alert_rule_test:
      - alertname: ReadsetFrontierStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: "A frontier of bad is 5s behind, held by region 9." }

  - name: jobs that fail, and are retried after 10 minutes
    interval: 10s
    input_series:
      - { series: 'readset_scheduled_mutations_failed{instance="running"}', values: 0x30 20x60 0x30 }
      - { series: 'readset_scheduled_mutations_failed{instance="restarted"}', values: 0x30 20x28 0 20x30 0x30 }
    alert_rule_test:
      - { alertname: ReadsetJobsFailed, eval_time: 4m }
      - alertname: ReadsetJobsFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "20 scheduled mutations have failed. `readset job list --state failed` shows why." }
      - { alertname: ReadsetJobsFailed, eval_time: 17m }

  - name: a burst of jobs, and later a job that stays overdue
    interval: 10s
    input_series:
      - { series: 'readset_scheduled_mutation_overdue_seconds{instance="a"}', values: 0+10x12 0x46 0+10x20 0 220+10x40 }
    alert_rule_test:
      - { alertname: ReadsetJobsOverdue, eval_time: 7m }
      - alertname: ReadsetJobsOverdue
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A scheduled mutation was due 7m 0s ago, and has neither committed nor failed." }

  - name: garbage near the memory budget, and live data near it
    interval: 1m
    input_series:
      - { series: 'go_memstats_heap_alloc_bytes{instance="a"}', values: 40+10x4 40+10x4 40+10x4 40+10x4 }
      - { series: 'go_memstats_heap_alloc_bytes{instance="b"}', values: 80x20 }
      - { series: 'readset_memory_budget_bytes{instance="a"}', values: 100x20 }
      - { series: 'readset_memory_budget_bytes{instance="b"}', values: 100x20 }
    alert_rule_test:
      - alertname: ReadsetMemoryNearBudget
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: warning, instance: b }
            exp_annotations: { summary: "The live heap of b is 80% of its `--memory`." }

  - name: a backup that falls behind, and a step of the clocks
    interval: 1m
    input_series:
      - { series: 'readset_backup_lag_seconds{instance="a"}', values: 1+60x10 }
      - { series: 'readset_storage_oracle_clock_error_seconds{instance="a"}', values: 0 0 0 86400x7 }
    alert_rule_test:
      - { alertname: ReadsetBackupBehind, eval_time: 2m }
      - alertname: ReadsetBackupBehind
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "The continuous backup of a is down or late. After an hour, it may need a new full backup." }
      - { alertname: ReadsetClockStep, eval_time: 2m }
      - alertname: ReadsetClockStep
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "The storage clocks differ from the database's time by 1d 0h 0m 0s. Correct them, or run `readset cluster confirm-clock`." }
