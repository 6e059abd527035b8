# No timeout multiplies work

**Questions for other machines.** The development machine had a load average of 50 to 80 on 32 cores, so it can count connections but not time them.

1. On 12 quiet cores, with 1,000 workers: is the gap of a takeover from a silent leader at most 3 s, and do two paused stores, and a process with 300 clients, recover under load?
2. On separate machines, with 1,000 workers under load: do cuts of 12 s of the leader, its successor and a third of the workers fail no job, and is p99 back within 1 s after 30 s? What does 0.5.0 do on the same machines?
