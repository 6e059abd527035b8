# What each placement switch gains

Each row turns one switch off. Simulated highest rate in thousands of jobs a minute, three seeds,
compute factor 3, resolution 3%; median key bytes per job at that rate. None was measured alone on a
live cluster.

| Variant | `scarce` | `starved` | `starved`, kB per job |
|---|---|---|---|
| Default | 71.8, 74.0, 74.0 | 48.0, 49.4, 49.4 | 886 |
| `replication=off` | 16.1, 21.6, 24.8 | 23.3, 28.6, 29.4 | 694 |
| `late_binding=off` | 15.6, 21.6, 24.8 | 22.7, 26.2, 28.6 | 672 |
| `stage_splitting=off` | 71.8, 74.0, 74.0 | 46.6, 46.6, 46.6 | 1,082 |
| `eviction_cost=off` | 71.8, 74.0, 74.0 | 44.9, 48.0, 48.0 | 1,162 |
| `eviction=lru` | 71.8, 74.0, 74.0 | 48.0, 48.0, 49.4 | 914 |
| `eviction=reuse` | 71.8, 74.0, 74.0 | 46.6, 48.0, 49.4 | 912 |
| `constant_cost=off` | 71.8, 74.0, 74.0 | 48.0, 49.4, 49.4 | 895 |
| `prefetch=off` | 70.5, 71.8, 74.0 | 49.4, 50.4, 52.3 | 837 |
| `fetch_overlap=off` | 71.8, 71.8, 74.0 | 45.7, 49.4, 51.3 | 923 |
| `batching=off` | 71.8, 74.0, 74.0 | 48.0, 48.0, 49.4 | 926 |
| `fair_queueing=off` | 74.0, 76.2, 76.2 | 48.0, 49.4, 51.3 | 907 |
| `short_tasks_first=off` | 71.8, 74.0, 74.0 | 49.4, 49.4, 49.4 | 932 |
| `key_source=peer` | 71.8, 74.0, 74.0 | 45.7, 46.6, 48.0 | 893 |
| `key_source=store` | 71.8, 74.0, 74.0 | 48.0, 49.4, 50.4 | 908 |

- Nearly all of the gain is replication. Without late binding no queue forms in the scheduler, so no
  copy is ever added: that row measures both.
- Stage splitting and the eviction cost save 18% and 24% of the key bytes, and 3 to 6% of the rate.
- Eviction by reuse, trimming, the constant cost and overlap are within the noise here.
- Prefetching gained nothing and cost up to 5% in `starved`. In `regenerate` p99 was 0.26 to 0.27 s
  with it and 0.24 to 0.26 s without, but the simulator admits a generation at once and so gives it
  no lead. It stays on for real key sizes, where a transfer takes seconds; that is unmeasured.
- Short tasks first lowers the median from 41 to 33 ms in `starved`.
- Splitting an oversized job gives 64.6 to 68.0, and streaming it 14.5 to 15.4.
- Peers cost a worker's core and the simulated stores are nearly free, so only idle peers are used
  until 16 loads read from the stores.
- Hedging does not change p99 over all of `failure` (0.23 s). In its test it cuts the worst latency
  after a pause from over 2 s to under 0.6 s.
- The simulator does not model the shared key pass that batching enables.
