# A hospital's two loads

The targets, against release 0.3.0 on 3 cores: 15 times the calls a second from 64 callers of one patient each, at
a lower median; and 1,000,000 patients in a third of the time, in constant memory.

## Result

`taskset -c 29-31 python bench/measure_clients.py`, with `--parameters medium` for 0.3.0 and `auto` now, so the gains
include those of the smaller parameters. A logistic score of 10 features at `max_error` 0.001, with the client and a
local cluster of four workers on the same 3 cores. The releases alternated three times. Other work, at a load average
of 90 to 150 on 32 cores, used those cores too, so only ratios count.

| 64 callers | Calls a second | Ratio | Median, ms |
|---|---|---|---|
| 0.3.0, `run` | 68, 50, 76 | | 729 to 866 |
| `run` | 184, 127, 158 | 2.7, 2.5, 2.1 | 292 to 426 |
| Scorer, threads | 1,014, 994, 1,249 | 14.9, 19.9, 16.4 | 44 to 55 |
| Scorer, asyncio | 1,051, 1,170, 1,305 | 15.5, 23.4, 17.2 | 46 to 56 |

| 1,000,000 patients with text identifiers | 0.3.0, s | Now, s | Ratio | Peak MB, 0.3.0 and now |
|---|---|---|---|---|
| Command line, CSV file | 26.5, 25.6, 21.5 | 5.8, 4.9, 4.4 | 4.6, 5.2, 4.9 | 355 to 386; 201 to 206 |
| `run`, beyond the data frame | 19.3, 20.2, 19.2 | 4.2, 2.6, 3.0 | 4.6, 7.7, 6.5 | 241 to 332; 143 to 150 |
| `run_many`, 20 slices of it | 20.4, 22.5, 18.7 | 2.9, 2.9, 2.5 | 7.0, 7.7, 7.5 | 1,978 to 2,206; 129 to 183 |

The command line's memory is its parts in flight; spooling the identifiers took it from 235 MB, in one run. Python's
`run` still holds a copy of the numbers, the labels and the result, so only `run_many` is constant there.

## The scorer was the worst gap

It first reached 434 to 617 calls a second, 6 to 9 times the baseline. A job of about 19 calls took these core-ms:
etcd 28, client 10, stores 8, workers 8, coordinators 6, gateways 4 and the metadata nodes 2. At 26 jobs a second that
is 1.7 of the 3 cores, so latency was the limit. A lone job took 45 ms, which bounds 64 closed-loop callers at 1,400
calls a second.

The callers formed three groups for two active jobs. A queued job started as soon as an active one completed, just
before that one's callers called again, so each group waited for part of another's job. Two runs of 3 s each:

| Design | Calls a second | Jobs a second | Median, ms |
|---|---|---|---|
| Two active jobs | 493, 521 | 25, 27 | 118, 125 |
| The next job waits for the last one's callers | 616, 743 | 22, 23 | 84, 97 |
| The same, with one active job | 784, 803 | 16, 17 | 70, 71 |

The last was kept. The wait ends when as many calls have arrived as were released, or after a third of the job's
duration, at most 30 ms. Independent arrivals pay that wait and gain less from it; this was not measured. A job that takes twice as long
as the last one no longer holds back the next, and up to four callers get a job each, as with `run`. A job also no
longer fetches its plan, which was not measured by itself.
