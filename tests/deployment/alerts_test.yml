rule_files: [../../deploy/alerts.yml]
tests:
  - name: A healthy cluster raises no alert until its leader is lost
    interval: 1m
    input_series:
      - {series: 'up{job="keylease", instance="a"}', values: 1x20 0x10}
      - {series: 'keylease_coordinator_leader{instance="a"}', values: 1x20 stale}
      - {series: 'keylease_coordinator_leader{instance="b"}', values: 0x30}
      - {series: 'keylease_jobs_finished_total{state="succeeded"}', values: 0+1000x30}
      - {series: 'keylease_jobs_finished_total{state="failed"}', values: 0+1x30}
      - {series: 'keylease_certificate_expiry_unix_seconds{instance="a"}', values: 9000000x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="KeyleaseNodeDown"}', value: 1}
          - {labels: '{alertname="KeyleaseNoActiveCoordinator"}', value: 1}
  - name: One of three shards has no leader, and one gateway is cut off from another
    interval: 1m
    input_series:
      - {series: keylease_coordinator_leader, values: 1x10}
      - {series: 'keylease_gateway_shard_unavailable{instance="a", shard="shard-0"}', values: 0x10}
      - {series: 'keylease_gateway_shard_unavailable{instance="b", shard="shard-0"}', values: 0x10}
      - {series: 'keylease_gateway_shard_unavailable{instance="a", shard="shard-1"}', values: 0x4 1x5}
      - {series: 'keylease_gateway_shard_unavailable{instance="b", shard="shard-1"}', values: 0x4 1x5}
      - {series: 'keylease_gateway_shard_unavailable{instance="a", shard="shard-2"}', values: 0x10}
      - {series: 'keylease_gateway_shard_unavailable{instance="b", shard="shard-2"}', values: 1x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, severity, shard) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeyleaseShardUnavailable", severity="critical", shard="shard-1"}', value: 1}
  - name: Counters that start with a burst raise alerts, and that of corruption ends after a day
    interval: 1m
    input_series:
      - {series: keylease_coordinator_leader, values: 1x1500}
      - {series: 'keylease_store_repairs_total{instance="store"}', values: _x10 20x1490}
      - {series: 'keylease_store_repairs_total{instance="healthy"}', values: _x10 1x1490}
      - {series: 'keylease_worker_corruptions_total{instance="worker", subject="key"}', values: _x10 2x1490}
      - {series: 'keylease_worker_corruptions_total{instance="worker", subject="plan"}', values: _x10 1x1490}
      - {series: 'keylease_metadata_damaged_total{instance="metadata"}', values: _x10 3x1490}
      - {series: keylease_jobs_refused_total, values: 1+100x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeyleaseRepeatedCorruption", instance="store"}', value: 1}
          - {labels: '{alertname="KeyleaseRepeatedCorruption", instance="worker"}', value: 1}
          - {labels: '{alertname="KeyleaseRepeatedCorruption", instance="metadata"}', value: 1}
          - {labels: '{alertname="KeyleaseJobsAreRefused"}', value: 1}
      - {expr: ALERTS, eval_time: 1490m, exp_samples: []}
  - name: A burst after a restart counts whole, and a gap in the scrapes counts nothing
    interval: 1m
    input_series:
      - {series: keylease_coordinator_leader, values: 1x1550}
      - {series: 'keylease_node_serving{instance="restarted"}', values: 1x1550}
      - {series: 'keylease_worker_corruptions_total{instance="restarted", subject="key"}', values: 2x1500 stale _x20 3x30}
      - {series: 'keylease_node_serving{instance="unreachable"}', values: 1x1500 stale _x20 1x30}
      - {series: 'keylease_worker_corruptions_total{instance="unreachable", subject="key"}', values: 9x1500 stale _x20 9x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1500m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1550m
        exp_samples:
          - {labels: '{alertname="KeyleaseRepeatedCorruption", instance="restarted"}', value: 1}
  - name: Failing jobs, a filling disk and an expiring certificate raise alerts
    interval: 1m
    input_series:
      - {series: keylease_coordinator_leader, values: 1x60}
      - {series: 'keylease_jobs_finished_total{state="succeeded"}', values: 0+1000x60}
      - {series: 'keylease_jobs_finished_total{state="failed"}', values: 0+50x60}
      - {series: keylease_store_writable_bytes, values: 1000000-1000x60}
      - {series: keylease_certificate_expiry_unix_seconds, values: 1000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="KeyleaseJobsFail"}', value: 1}
          - {labels: '{alertname="KeyleaseStoreDiskFills"}', value: 1}
          - {labels: '{alertname="KeyleaseCertificateExpires"}', value: 1}
