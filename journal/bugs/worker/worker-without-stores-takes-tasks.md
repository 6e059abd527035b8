# A worker that reaches no store reports `serving`, and takes tasks

**Found by** an independent test of the core, and again by one of the scheduler's fixes (promise G7).

**How it shows.** Three of four workers are cut off from the stores and from the fourth. Jobs of 0.1 s took 43 to 53 s, and
one was open after 70 s. Every worker reports `serving`.

**Cause.** A worker does not probe the stores, so each attempt on such a worker costs its 10 to 20 s of timeouts.
[The scheduler](workers-cut-from-stores.md) reaches the healthy worker only by trying the others.

**Fix.** A worker probes each store group once a second, with the gateway's monitor. After 3 s without a quorum it reports
the group in its status and to the scheduler. The scheduler treats it as draining, and hedges its tasks, while another
worker reaches that group, lacks no other, and is as large. A worker that reaches no group yields to one of any size.
A substitute needs a successful probe, not just the lack of a report. So neither a worker that has just started nor the
last one to notice an outage of the group attracts the whole pool's work.

**Cost.** One listing per worker, group and second, and a connection from each worker to the stores of every group.

**Test.** `PartialFailureTest.TasksLeaveWorkersThatReportTheLossOfAStoreGroup`, its neighbor for the exceptions, and
`test_worker_that_reaches_no_store_says_so`. The last checks only the status: it passes if the worker sends the scheduler no
report. `test_workers_that_reach_no_store_get_no_tasks` fails on such a build. It cuts off three of four workers, and checks
that every task of ten jobs runs on the fourth.
