# A small upload waits for its client's whole backlog (the rest of F43)

**Found by** a tester of F43's fix.

**Trigger.** Beside 32 uploads of 16 MB over a link of 15 MB/s, a job of one record and 1.6 MB reaches its timeout of 20 s, in 2 of 2 runs. Through a second `Client` on the same link it takes 1.6 s.
Without the timeout it took 29 s, against 7.5 s with the client of 0.5.0. That client also reached the timeout in 2 of 2 runs, so this is not shown to be a regression.

**Cause.** `GatewayPool::SendAttempt` had one first-in, first-out queue, `waiting_uploads_`, for all requests of 1 MiB or more, behind the submission windows.

**Rule.** The queue of uploads is fair by flow or by bytes.

**Fix.** `UploadQueue` shares the link by bytes among flows, which are the requests of one plan and about one size. The tester's script then passed, but its job still took 14.6 s, because every connection had full socket buffers.
So a backlog of uploads of 8 MiB or more now leaves each gateway's first connection to the other requests. The job then took 6.5 s. Each figure is one run, at a load average over 100.

**Test.** `ConnectionLimitsTest.ASmallJobOvertakesTheLargerUploadsThatWait` failed with a queue of one flow. `LargeUploadsLeaveOneConnectionToOtherRequests` failed without the second change.

**Cost.** Such a backlog has three connections to each gateway instead of four. A small job still shares the link with up to 96 MiB in progress.
