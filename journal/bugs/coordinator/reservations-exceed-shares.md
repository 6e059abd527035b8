# At the start of an overload, each tenant could reserve the whole share

**Found by** `OverloadThroughputTest`, which failed at ten times the capacity once the [hello](../../decisions/cluster-version.md) had
shifted the simulator's random draws. Its seed and limit are unchanged.

**Wrong guesses.** That the hello costs throughput: it is sent once per connection, and the failing runs had no reconnection. That the
detection of overload switched off and on: it stayed on.

**Cause.** A tenant's share is its weight over that of the tenants with open jobs. When an overload starts, the loop is too slow to open
jobs, so tenants have only reservations and do not count for each other. Each could reserve up to 400 jobs, the limit for all. Two failing runs
reached 4,000 open jobs, and finished almost nothing for 20 s.

**Fix.** A tenant with only reservations counts toward the total weight.

| Ratio to the normal rate, at ten times the load and the highest cost per byte | Seeds | Mean | Below the limit of 0.8 |
|---|---|---|---|
| Without the hello | 25 | 0.87 | 1 |
| With the hello | 26 | 0.81 | 6 |
| With the hello and this fix | 12 | 0.90 (0.88 to 0.92) | 0 |

This also explains the two low runs in [HANG-11](overload-lowers-throughput.md#a-measure-that-does-not-depend-on-the-machine), probably.
