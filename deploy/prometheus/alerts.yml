# One group for each promise. docs/operations.md says what to do about an alert.
groups:
  # An acknowledged commit survives any minority of failures. These show that the margin is shrinking.
  - name: readset-durability
    rules:
      - alert: ReadsetNodeDown
        expr: up{job=~"readset-(storage|server)"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Its log says why it stopped."
      - alert: ReadsetRegionsUnderReplicated
        expr: sum(readset_storage_under_replicated_regions) > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} regions may lose their majority with one more failure. Repair needs a spare node."
      - alert: ReadsetBackupBehind
        expr: readset_backup_lag_seconds > 60 or up{job="readset-backup"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup of {{ $labels.instance }} is down or late. After an hour, it may need a new full backup."
      - alert: ReadsetBackupNotRestorable
        expr: readset_backup_restorable == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} continues no finished full backup, so recent times cannot be restored yet."
      - alert: ReadsetClockStep
        expr: abs(readset_storage_oracle_clock_error_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The storage clocks differ from the database's time by {{ $value | humanizeDuration }}. Correct them, or run `readset cluster confirm-clock`."
      - alert: ReadsetDiskFilling
        expr: readset_storage_filesystem_available_bytes / readset_storage_filesystem_size_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free. The node stops when it is full."
      - alert: ReadsetCompactionsBehind
        expr: readset_storage_level0_sublevels > 40
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} overlapping tables in level 0. Its writes stall at 200."
      - alert: ReadsetSlowDisk
        expr: histogram_quantile(0.99, rate(readset_storage_sync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Log syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99."

  # Results are exact, and labels rise. A process panics rather than send anything else, so a broken
  # invariant shows as a restart, and a missed commit as a reset.
  - name: readset-correctness
    rules:
      - alert: ReadsetProcessRestarting
        # Replacing the certificate authority restarts each process three times.
        expr: changes(process_start_time_seconds{job=~"readset-(storage|server)"}[30m]) > 3
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} restarted {{ $value }} times in 30 minutes."
      - alert: ReadsetFeedResets
        expr: rate(readset_kv_feed_resets_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind the change feed, and re-runs queries from storage."

  # A commit reaches its subscribers within 2 s.
  - name: readset-freshness
    rules:
      - alert: ReadsetPushesLate
        expr: histogram_quantile(0.999, rate(readset_commit_to_push_seconds_bucket[1m])) > 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Pushes of {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99.9."
      - alert: ReadsetFrontierStalled
        # The holder is not a label of the alert, since each change of it would restart the 30 s.
        expr: readset_frontier_lag_seconds > 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            A frontier of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind, held by
            {{ range printf "readset_frontier_holder_info{instance='%s'}" $labels.instance | query }}{{ .Labels.holder }}{{ end }}.
      - alert: ReadsetSubscriptionsStale
        expr: rate(readset_stale_notices_total[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} tells subscribers that their results cannot advance."
      - alert: ReadsetPatchMismatch
        expr: increase(readset_query_patch_mismatches_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} patched a result that differs from a full run. Its log names the function."

  # Overload causes explicit refusals.
  - name: readset-overload
    rules:
      - alert: ReadsetServerOverloaded
        expr: rate(readset_gateway_requests_total{code="overloaded"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} {{ $labels.type }} requests a second. Add servers, or storage nodes if readset_admission_window is at 128."
      - alert: ReadsetStorageOverloaded
        expr: rate(readset_storage_refusals_total{code="OVERLOADED"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses transactions. Look for a hot region in `readset region list`."

  # Mutations are serializable and take effect at most once. The price is a conflict or an unknown outcome.
  - name: readset-mutations
    rules:
      - alert: ReadsetMutationsFailing
        expr: rate(readset_mutation_failures_total{code=~"unavailable|outcome_unknown|conflict|internal"}[1m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Mutations on {{ $labels.instance }} end with {{ $labels.code }}."
      - alert: ReadsetRequestsExpired
        # The series appears with its first event, which increase() does not count.
        expr: >-
          increase(readset_gateway_requests_total{code="request_expired"}[15m]) > 0
          or (readset_gateway_requests_total{code="request_expired"} unless readset_gateway_requests_total offset 15m)
        labels: { severity: warning }
        annotations:
          summary: "Clients of {{ $labels.instance }} send request ids that are too old to deduplicate. Check their clocks."

  # A scheduled mutation stays until it commits or is canceled.
  - name: readset-jobs
    rules:
      - alert: ReadsetJobsFailed
        # Every server counts the same jobs.
        expr: max(readset_scheduled_mutations_failed) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} scheduled mutations have failed. `readset job list --state failed` shows why."
      - alert: ReadsetJobsOverdue
        # Between two attempts, or two servers, no server may be holding the job.
        expr: max(max_over_time(readset_scheduled_mutation_overdue_seconds[1m])) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A scheduled mutation was due {{ $value | humanizeDuration }} ago, and has neither committed nor failed."

  # A region without a majority, or a leftover lock, delays only the queries that read it.
  - name: readset-isolation
    rules:
      - alert: ReadsetRegionWithoutMajority
        expr: readset_storage_leaderless_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader. `readset status` names their regions."
      - alert: ReadsetLockHeld
        expr: readset_storage_frontier_hold_seconds{reason="LOCK"} > 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Transaction {{ $labels.transaction }} holds keys of region {{ $labels.region }}: another of its regions is down."
      - alert: ReadsetStorageNodeUnreachable
        expr: readset_kv_unreachable_nodes > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} storage nodes, even through a relay."

  - name: readset-maintenance
    rules:
      - alert: ReadsetCertificateExpiring
        expr: readset_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The node certificate of {{ $labels.instance }} expires within 30 days. Run `readset certs create` again, with the same `--hosts`."
      - alert: ReadsetOutOfFileDescriptors
        expr: process_open_fds{job=~"readset-(storage|server)"} / process_max_fds > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its file descriptors."
      - alert: ReadsetMemoryNearBudget
        expr: min_over_time(go_memstats_heap_alloc_bytes[10m]) / readset_memory_budget_bytes > 0.7
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The live heap of {{ $labels.instance }} is {{ $value | humanizePercentage }} of its `--memory`."
