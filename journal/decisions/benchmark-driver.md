# The benchmark driver

## Problem

The driver decides every headline figure. It must offer thousands of jobs a second from the machine
that also runs the cluster, verify each one, and not flatter the service when it falls behind.

## Decisions

**Inputs.** The job identifier is outside the ciphertexts, so the driver encrypts four batches per
tenant and circuit and submits them under new identifiers. Encrypting every job in advance would take
gigabytes for each minute of a run. A result names its job, and the client checks that, so a service that
returned an earlier job's result object would fail the run.

**Latency starts at the scheduled arrival**, not at submission, so a slow driver makes the service look
worse and never better. `driver_lag_p99_s` shows that part: 6 ms at 10,000 jobs a minute, 8 ms at
30,000 and 25 ms at 150,000, on a shared 32-core machine with a load average of 50 to 80. The driver took
1.1 to 1.8 core-ms per job at 30,000 and above, about a third in gRPC, a quarter in the kernel and 7% in
our own code, verification included. In a 3-second run of small jobs at 300,000 a minute it lagged
by 14 ms and took 0.6 core-ms per job, which is three cores at that rate. The cluster on that machine
finished only 58,000 a minute, so verification at the full rate is extrapolated, not measured.

**The key budget is in unpacked keys.** "84 whole keys" could mean the size that the engine holds, which
is bit-packed. That would shrink the budget each time the engine improves. It stays 12 GB at `full`, and
the baselines gain from packing as much as `schedule` does.

**The baseline's keyset.** The deep network alone has 60 offsets, so a tenant's four plans with the least
compute can need more than 60 rotation keys. The options were to exceed 60, which enlarges the baseline's
working set in our favor, or to choose. Circuits get their preferred keys in order of traffic share, the
rest get the keys that they need, and any free entries go to further preferred keys.

**Several policies on one set-up.** A tenant has one keyset, and compiling key-aware plans against the
baseline's keys would handicap `schedule`. So each kind of plan has its own tenants with the same
circuits, and the cluster restarts between policies with its stores intact.

**The search.** A full run is 75 s, so a bisection of full runs takes about ten minutes per policy. Short
probes estimate the rate, and only the last steps run at full length. A probe stops as soon as 1% of its
planned jobs are late, because it can no longer pass and its backlog would take longer to drain than the
probe itself. The score is a steady-state figure, and `cold-start` measures the other case. The first
version had four faults, each of which could move a ratio:

| Fault | Evidence | Now |
|---|---|---|
| After a failed full run it stepped down by growing steps and took the first pass | Short probes passed 40,767; full runs failed down to 36,117 and passed 32,464, 11% lower | Full runs bracket the rate again, in both directions |
| Every probe replayed the same shifts on warm caches, so the newly hot tenant's copies were already there | By reading | Each probe has its own arrivals and shifts |
| It descended by factors of up to 3, to rates at which first uses exceed 1% of the jobs | Simulated `bounded-hash` ended at 2,200 on one seed and above 6,300 on two | At most 1.5 a step, and a floor |
| A run without measured jobs met the limit | A new test found a "highest rate" for a limit of 1 ms | It fails |

**The driver's CPU time.** It was 1.3 core-ms per job in `scarce`, on cores that it shares with the
servers. The profile had 29% kernel, more than half of that in switching and waking threads, 21% libc,
19% gRPC, 10% TLS and 14% our own code with decryption. A job woke four threads. Arrivals are now
submitted every 2 ms by one thread (the wait counts as latency), results are verified every 20 ms, and
each tenant deletes every 2 s instead of every 0.5 s. Old and new alternately on an 8-core EPYC, in
core-ms per job; I did not time the three changes separately:

| Load | Old | New |
|---|---|---|
| 40 tenants, `model-512`, 30,000 a minute | 0.75, 0.72, 0.73 | 0.63, 0.62, 0.64 |
| 10 tenants, `model-2048`, 15,000 a minute | 1.05, 0.99, 0.90 | 0.90, 0.91, 0.80 |

At 40,000 a minute it is 0.54, so 150,000 would take 1.4 cores. Verifying after the clock stops was rejected
on paper: it can save at most our own 14%, and a run's results would fill gigabytes of new pages. The
rest is the product's client, which a real tenant also runs.

**Several drivers** split the stream by job, not by tenant: the hottest of 40 tenants has 27% of the
traffic, which nearly fills one link at `full`. They write every job's times, because percentiles of
parts cannot be merged.

**Jobs in flight at a new generation.** Over a link of 120 MB/s the pool finished deep jobs almost as fast
as they arrived, and only 103 of 300 accumulated. The inputs are now uploaded first and the submissions
carry only receipts. The count comes from the coordinator, since the driver's includes results on the link.

**Pinning.** With fewer cores than workers, pinning several workers to one core would add imbalance that
no policy can see. The driver then pins nothing and says so. `--no-pinning` does the same on a machine
that other programs use.

**Partitions are pauses.** A real partition between processes on one machine needs root and network
namespaces. A paused coordinator looks the same to its peers, which is what decides latency. It does not
test what a cut-off leader does meanwhile.

## Mistakes

- The first reports left out etcd, which is a child of the metadata role: 0.07 core-ms per job for
  `metadata` at 30,000 jobs a minute became 1.7 once it was counted.
- Deleting a refused job gives `NOT_FOUND`, and that stopped the deletion of the jobs after it. After an
  overloaded probe they would have run on into the next one. `regenerate` showed the error.
- At low load a job took about 80 ms although its tasks took 15. I suspected the driver. The coordinator's
  metrics showed 15 ms per etcd transaction and 16 ms per store commit on this disk, and a job waits for
  several in series. The report now has `service_s`, from acceptance to outcome, to separate the two.
- In `noisy-tenant` the noisy client retried every refused job, and with 2 GiB of them open it offered far more
  than ten times its share: the others' p99 was 5.1 s, of which 2.1 s was the driver's own lag. I expected one
  attempt per job to bring it within the limit. It gave 3.3 s at the same rate (a later build, a shorter run),
  and 0.68 s at 70% of that rate. The cores outside the workers saturate either way, and nothing there is
  scheduled by tenant. The simulator, which models only workers, gave 0.23 s.
- The suite's searches took about 4.5 minutes each where I had planned 4, and the machines' time ended before
  five runs of `least-loaded` and the noisy tenant at a lighter load.
- Interleaving by seed was too coarse for a shared host. One seed of `scarce` takes 17 minutes for four
  variants, and in the middle of the second the machine became almost twice as fast, which spoiled that
  seed's comparison with the release. Only the workers' core time per job revealed it. Alternating single
  full-length runs of two versions would bound such a change to 75 s; the suite does not do that.

## Rules of the search and the report

- **Record counts do not follow the plan.** The batches have one record, a full batch, and two uniform
  draws between those. A full batch is the slot count of the scenario's parameters (`full` for `auto`)
  over the circuit's longest value, padded to a power of two: 64 to 512 records at `full`.
- **Each worker has its own cores** if the machine has two more for the other roles and the driver.
  Otherwise nothing is pinned, and `workers_pinned` is false.
- **A run meets the limit** if no result is wrong, p99 after the warm-up is within the limit, and the
  backlog does not grow: the median latency of the last fifth exceeds that of the first fifth by at
  most a quarter of the limit.
- **`--find-max-rate`** estimates the rate with 10-second probes, and then brackets it to 5% with runs
  of the scenario's full length, with three hot-set shifts. The highest that passes is the report. With
  `--probe-duration 65` every probe has full length. A probe stops once more than 1% of its jobs are
  late. `--rate` is where the search starts, and may give one rate per policy.
- **The highest rate is a steady-state figure.** A short run at half the starting rate fills the caches,
  and they stay warm. Each probe has other arrivals and shifts, so no shift finds its keys prepared.
- **If no rate passes** down to 1,000 jobs a minute, or a sixteenth of the starting rate if that is
  lower, `max_rate` is zero and the report is of a complete run at the last rate.

In a report, `resubmitted_count` counts resubmissions after a new generation, and `overloaded_count` attempts that got
`OVERLOADED`. `driver_lag_p99_s` runs from scheduled arrival to submission, and is part of the latency. In `circuits`,
`service_s` runs from acceptance to outcome and `dispatch_s` to the first task. `time_series` has resident keys only
for clusters of up to 100 nodes.

A run stops early if a probe can no longer pass, no job ends for a minute, or `--drain-timeout` expires.

## Scenarios and tools in 0.4.0

Record counts are fixed by the circuit and the scenario, not by the plan. The four batches have one
record, a full batch, and two uniform draws between those. A full batch is the slot count of the scenario's
parameters (`full` for `auto`) over the circuit's longest value, padded to a power of two: 64 to 512 records
at `full`.

A worker's key budget is 84 whole chain keys at 64 bits per residue, which is 12 GB at `full` and `auto`.

| Name | Setting |
|---|---|
| `scarce` | 40 tenants, 16 one-core workers, `model-2048`, p99 within 0.6 s; 10 s of warm-up and 65 s measured |
| `starved` | The pool holds two thirds of the packed slices that the key-aware plans read |
| `scarce-seeded`, `starved-seeded` | Budgets for seeded keys: 84 whole ones per worker, or two thirds of the slices in the pool |
| `cold-start` | No warm-up, and every tenant submits 10 jobs at time zero |
| `oversized` | 4 tenants, and a worker holds 30% of the deep network's packed slices, or 60% of the seeded ones |
| `noisy-tenant` | At half of the highest rate, the hottest tenant offers ten times its share. Its refused jobs are not repeated, and the driver drops them above 2 GiB of open inputs. The latency is that of the others |
| `noisy-pair` | The same with two such tenants |
| `overload` | All tenants but the coldest offer five times the highest rate for 30 s, and then half of it. They are treated as noisy tenants, and the latency is that of the coldest |
| `regenerate` | The hottest tenant submits 360 extra deep jobs, and activates a new generation once they are accepted |
| `failure` | At 70% of the highest rate, one node of each role in turn is killed, and then one of each is paused |
| `severn` | A 40-hospital exchange: 200 workers, `model-1024` |
| `full-size` | 20 workers of 4 cores, `auto`, p99 within 10 s. `--parameters full` has keys of 143 MB |
| `crowded` | `full-size` with 160 tenants, whose seeded keys are three times the pool's budget |
| `secure` | `full-size` for one machine: 10 tenants and 4 workers of 4 cores |
| `long-tail` | 400 tenants, 100 workers, `model-512` |
| `thousand` | 400 tenants, 1,000 workers, 8 shards, `model-512`, 200,000 jobs a minute, p99 within 1 s |
| `soak` | `scarce` for 30 minutes, with a new generation every two and a submission window of 2 minutes. Give 70% of the highest rate as `--rate` |

Without `--rate`, the other scenarios run at 2,000 jobs a minute. `--scenario` also takes a file like those in
[bench/scenarios](../../bench/scenarios), whose fields [scenario.proto](../../proto/keylease/v1/scenario.proto)
describes; an absent field has its value in `scarce`. Options such as `--tenants`, `--workers` and
`--duration` override a scenario. With `--parameters`, the limit defaults to 10 s at `auto` and `full`, and
shrinks with N, to no less than 0.6 s. `--seed` selects circuits, records and arrivals.

A record has the times of every job, so the merged report is exact. Shard 0 samples the cluster, injects the
faults and rotates keys; copy DIR from it again after such a run. `--event-at` adds the p99 of the 10 s after
faults that you injected.

[measure_faults.py](../../bench/measure_faults.py) gives each node a network namespace. Under load, it slows the link
of each role and the disks of a store and of etcd, and cuts the leader from one role at a time, each for 10 s.

```sh
PYTHONPATH=tests/faults python3 bench/measure_faults.py --programs build/bin -- --tenants 10 --rate 10000
```

A suite runs a list of scenarios and policies for each seed, and writes every report and one CSV row per run.
`Step` in [run_suite.py](../../bench/run_suite.py) describes the steps of a [suite file](../../bench/suites).

```sh
python3 bench/run_suite.py bench/suites/quarter.json --seeds 401 402 403 --output-directory out \
    --program current=build/bin/keylease
python3 bench/summarize_suite.py out/results.csv    # a table; --plot FILE.png needs matplotlib
```

A seed takes hours. `--group NAME` runs one group of steps, so groups can run on separate machines.
