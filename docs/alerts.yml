# Example Prometheus alert rules. Scrape GET /metrics on every node, in a job called convoy.
groups:
  - name: convoy
    rules:
      - alert: ConvoyNoWritableCluster
        # A node without a majority of its controllers, or of the regions, refuses API keys.
        expr: max(convoy_cluster_writable) == 0 or absent(convoy_cluster_writable)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No cluster takes writes. See GET /_failover.}
      - alert: ConvoyNodeDown
        expr: max by (cluster) (convoy_cluster_nodes - convoy_cluster_live_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down. See GET /_cat/nodes."}
      - alert: ConvoyScrapeFailing
        expr: up{job="convoy"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} serves no metrics. If its region is down, see GET /_regions."}
      - alert: ConvoySnapshotOld
        # Only a cluster with snapshots has an age, so the rule remembers it while that cluster is dark.
        expr: >
          time() - max(max_over_time(
          (timestamp(convoy_snapshot_age_seconds) - (convoy_snapshot_age_seconds >= 0))[14d:5m])) > 26 * 3600
        labels: {severity: warning}
        annotations: {summary: No cluster has taken a snapshot for 26 hours. See GET /_slm/policy.}
      - alert: ConvoyCopyLagging
        expr: convoy_max_staleness_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A copy is over 10 s behind the leader. See GET /_ccr/stats.}
      - alert: ConvoyCopyStale
        expr: convoy_copies{state="stale"} > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: A copy lost its history and has not rebuilt. See GET /_cat/recovery.}
      - alert: ConvoyDiskFilling
        expr: convoy_disk_free_bytes / convoy_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Less than 15% of the data disk is free.}
      - alert: ConvoyOverloaded
        expr: sum by (cluster, node) (rate(convoy_http_requests_seconds_count{status="429"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The node keeps refusing requests with 429.}
      - alert: ConvoyWritesFailing
        expr: >
          sum by (cluster) (rate(convoy_write_items_total{result="failed"}[5m]))
          / sum by (cluster) (rate(convoy_write_items_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Over 1% of the written items fail.}
      - alert: ConvoyBulksSlow
        expr: >
          histogram_quantile(0.99, sum by (cluster, le)
          (rate(convoy_http_requests_seconds_bucket{route=~".*/_bulk"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The 99th percentile of bulk latency exceeds 100 ms.}
      - alert: ConvoyDiskStalled
        expr: convoy_health_problem{check="disk_stalled"} == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The write-ahead log of {{ $labels.node }} waits for its disk. Stop that node."}
      - alert: ConvoyHealthProblem
        expr: convoy_health_problem == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The check {{ $labels.check }} fails on {{ $labels.node }}. See GET /_cluster/health."}
      - alert: ConvoyIncomplete
        expr: max by (cluster) (convoy_failover_incomplete) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Reads may lack acknowledged writes. See GET /_failover."}
      - alert: ConvoyUnreconciledShards
        expr: >
          max by (cluster) (convoy_failover_unreconciled_shards) > 0
          and max by (cluster) (convoy_failover_excluded_members) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A cluster has not handed its tails over. See GET /_failover."}
      - alert: ConvoyMergeConflicts
        expr: increase(convoy_merge_conflicts_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A failover displaced acknowledged versions. See the stream convoy-conflicts."}
      - alert: ConvoyWritesForwarded
        expr: sum by (cluster) (rate(convoy_write_forwarded_items_total[10m])) > 100
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Shippers write to a follower, which adds latency and cross-region bytes."}
      - alert: ConvoyGenerationsUnfinished
        expr: min_over_time(convoy_unfinished_generations[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A rolled-over generation has no majority, so creates with ids wait."}
      - alert: ConvoyNodeClockSkew
        expr: abs(convoy_clock_offset_seconds) > 30
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.node }} differs from its cluster by {{ $value }} s."}
      - alert: ConvoyRegionClockSkew
        expr: max by (cluster, remote_cluster) (abs(convoy_remote_clock_offset_seconds)) > 30
        labels: {severity: warning}
        annotations: {summary: "The clocks of {{ $labels.remote_cluster }} and {{ $labels.cluster }} are {{ $value }} s apart."}
      - alert: ConvoyRetentionPaused
        expr: max by (cluster) (convoy_retention_paused_policies) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} policies delete nothing, because another cluster may hold newer versions."}
      - alert: ConvoyShardQuarantined
        expr: convoy_damaged_copies{state="quarantined"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A shard is unavailable until it is repaired. See docs/damage.md."}
      - alert: ConvoyCopyDamaged
        expr: convoy_damaged_copies{state!="quarantined"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A damaged copy has not been replaced. See docs/damage.md."}
      - alert: ConvoyDamageFound
        expr: increase(convoy_replication_events_total{type=~"damage|invariant_violation"}[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A shard copy failed. Check the log and the disk of {{ $labels.node }}."}
