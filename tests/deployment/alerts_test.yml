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
