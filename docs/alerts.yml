# Example Prometheus alert rules. Scrape GET /metrics on every node.
groups:
  - name: convoy
    rules:
      - alert: ConvoyNoWritableCluster
        expr: max(convoy_cluster_writable) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No cluster takes writes. See GET /_failover.}
      - alert: ConvoyNodeDown
        expr: max by (cluster) (convoy_cluster_nodes - convoy_cluster_live_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down. See GET /_cat/nodes."}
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
