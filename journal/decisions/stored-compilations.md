# Compiling a plan once

## Problem

With many rarely used circuits and a key rotation, p99 reached a minute while the workers were mostly idle. The suspects were the driver's encryption and the gateways.

A gateway cached a compilation under the name of the tenant's manifest, which changes with each generation, and only in its own memory. So after a rotation or a restart, every gateway compiled every circuit again, once per batch class,
in two processes and at most four at a time. Each then listed all of the tenant's circuits and plans for the quota, and wrote a plan that the stores already had.

## Decision

A plan depends on the circuit, the parameters, the **set** of keys, the options and the release. None of them is specific to a generation. The digest of exactly that request names the compilation, both in the gateway's cache and in the
stores, where an object of 32 bytes has the plan's digest.

| Question | Rejected | Built |
|---|---|---|
| Where the record lives | Under the generation, which would delete it for free, but also at each rotation | Beside the generations, until the tenant is deleted |
| The order of the keys | The manifest's, which differs between generations | Sorted, also for the compiler |
| A record whose plan is missing, as after a restore | Trusting it | The plan is looked up too. Any failure of either read, or 2 s without an answer, compiles the circuit |
| Refusals | Storing them. One may be due to a machine's memory | They stay in the gateway's cache |

## Measurement

One tenant with the benchmark's four circuits at `auto` rotated its keys under 300 jobs a minute, on two workers. Both builds ran once, at the same time, on a machine at a load of 170. With 60e79a19, p99 over the next 10 s was 10.2 s, and the
slowest jobs had waited before they reached a gateway. With stored compilations it was 1.2 s. That build also had the real ring and other changes. The original minute, with many circuits, was not reproduced.

`StoredPlanTest` restarts all gateways and replaces the keys three times, without a compilation.
