# Prometheus alert rules for a Keylease cluster. They expect every node's metrics_address as a
# target of the job "keylease".
groups:
  - name: keylease
    rules:
      - alert: KeyleaseNodeDown
        expr: up{job="keylease"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not respond. Start it."}
      - alert: KeyleaseNodeUnhealthy
        expr: keylease_node_serving == 0 or keylease_node_degraded == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is recovering or degraded. `keylease cluster status` has the reason."}
      - alert: KeyleaseNoActiveCoordinator
        expr: absent(keylease_coordinator_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No coordinator is active, so no job is accepted."}
      - alert: KeyleaseShardUnavailable
        expr: min by (shard) (keylease_gateway_shard_unavailable) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway reaches an active coordinator of {{ $labels.shard }}. Start one."}
      - alert: KeyleaseCertificateExpires
        expr: keylease_certificate_expiry_unix_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `keylease cluster renew-certificates`."}
      - alert: KeyleaseTenantCertificateExpires
        expr: min by (tenant) (keylease_tenant_certificate_expiry_unix_seconds) - time() < 30 * 86400 > 0
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.tenant }} expires within 30 days. Run `keylease tenant issue-certificate`."}
      - alert: KeyleaseAuthorityExpires
        expr: min(keylease_authority_expiry_unix_seconds) - time() < 365 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate authority expires within a year. Run `keylease cluster rotate-authority`."}
      - alert: KeyleaseJobsFail
        expr: sum(rate(keylease_jobs_finished_total{state="failed"}[5m])) > 0.01 * sum(rate(keylease_jobs_finished_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of the jobs fail. The coordinator logs each cause."}
      - alert: KeyleaseJobsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(keylease_job_duration_seconds_bucket[5m]))) > 10
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency exceeds 10 s. `keylease cluster top` shows the queues and the key traffic."}
      - alert: KeyleaseJobsAreRefused
        expr: sum(rate(keylease_jobs_refused_total[5m])) > 0.05 * (sum(rate(keylease_jobs_accepted_total[5m])) or vector(0))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Refusals exceed 5% of the accepted jobs. Add workers, or raise the tenant's quota."}
      - alert: KeyleaseGatewayUnavailable
        expr: rate(keylease_gateway_errors_total{code="UNAVAILABLE"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps returning UNAVAILABLE."}
      - alert: KeyleaseStoreDiskFills
        expr: predict_linear(keylease_store_writable_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} fills within a day. Delete results or add a store group."}
      # `increase` misses the events before a counter's first sample, so a new counter counts whole.
      # A restarted worker has none until its next event, so its absence there counts as 0.
      - alert: KeyleaseRepeatedCorruption
        expr: >-
          sum by (instance) (increase(keylease_store_repairs_total[1d])) > 2
          or sum by (instance) (increase(keylease_worker_corruptions_total[1d])) > 2
          or increase((sum by (instance) (keylease_worker_corruptions_total) or 0 * sum by (instance) (keylease_node_serving))[1d:10m]) >= 3
          or sum by (instance) (increase(keylease_metadata_damaged_total[1d])) > 2
          or sum by (instance) (keylease_store_repairs_total unless keylease_store_repairs_total offset 1d) > 2
          or sum by (instance) (keylease_worker_corruptions_total unless keylease_worker_corruptions_total offset 1d) > 2
          or sum by (instance) (keylease_metadata_damaged_total unless keylease_metadata_damaged_total offset 1d) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps finding corrupt data. Check its disk and memory."}
      - alert: KeyleaseMetadataIsSlow
        expr: histogram_quantile(0.99, rate(keylease_metadata_transaction_seconds_bucket[5m])) > 0.4
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "etcd transactions of {{ $labels.instance }} take more than 0.4 s. Check the metadata nodes' disks."}
      - alert: KeyleaseMetadataIsLarge
        expr: keylease_metadata_database_bytes > 1e9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The database of {{ $labels.instance }} exceeds 1 GB. Archival needs a quorum in every store group."}
