# Concurrent fits invalidated each other's approvals (F66)

**Found by** a tester of the studies. With five holders and five to ten fits at once, none finished. One holder logged a 33rd approval of a round, which the service refuses, and its `sync` then failed for good.

**Cause.** A holder approved a new entry of the history without seeing whether another had placed one meanwhile, and it accepted only an entry that was ordered with every known one. So each fork voided all approvals of both studies, and their repetitions forked again.

**Fix.** A holder uploads a new entry, lists the history again, and only then approves. Of two such holders at least one sees the other, so the first approvals are in one order.
An entry that has an approval stays usable beside a later fork, if it is ordered with all that the holder has approved or inherited. That is the rule that `study_approvals.pml` checks; order with every known entry was only a way to reach it.
An approval is validated before it is logged.

| Rejected without a build | Reason |
|---|---|
| All holders place pending rounds in order of name | Every approval would list all studies and their rounds |
| Every holder merges a fork in one agreed order | Two holders with different views still fork, and each such merge causes the next |
| Later rounds of a fit reuse the first one's entry | Holders and recipients of 0.5.0 would see no quorum |

**Numbers.** Ten fits of four rounds, 50 processes and the cluster on two cores of a machine at a load of 170 to 190:

| Programs | Finished | Most approvals by one holder in one round |
|---|---|---|
| 0.5.0, one run | 0 of 50 after 183 s | 26 |
| With the fix, two runs | All, in 32 s and 37 s | 2 |

Two concurrent fits also finished with one holder of three on 0.5.0, on a cluster of either release.

**Test.** `ProtocolTest.AnEntryThatArrivesLateRepeatsNoApproval` failed with the holder of 0.5.0.

**Cost.** The holder that places an entry makes two more listings and one more write of its log. Holders of 0.5.0 still fork.

**It still failed now and then.** Holders that saw a fork placed their entries again at once, and forked again. Each entry lengthened the listings, and so the interval in which that happens. A holder now waits a random time
of up to 2, 4, 8 or 16 times its last attempt, and lists again before it places another. The same ten fits on two cores of a busy machine:

| | Runs that finished within 180 s | Entries of the history, for 40 rounds |
|---|---|---|
| Without the wait | 7 of 11, in 39 to 76 s | 135 to 522 in four that finished; 1,368 and 1,439 in two that did not |
| With it | 6 of 6, in 33 to 49 s | 75 to 87 |

`test_concurrent_fits_finish` runs eight fits in 40 processes. It took 31 s on a busy machine, and had not finished after 150 s with the members' program of 0.5.0. It does not reliably show a missing wait alone.

**Remains.** A log in which 0.5.0 has already stored a 33rd approval fails that study's `sync` until the round has its quorum, or the study is deleted.
