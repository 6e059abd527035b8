# A briefly slow client process never recovered

**Symptom.** On [separate machines](../../decisions/time-breakdown.md), one of six drivers sent 3 MB/s instead of 150, used five cores, and failed 15,751 of its 17,400 jobs with `UNAVAILABLE`.
The gateways were 60% idle. It happened in all three runs of 175,000 jobs a minute and more, twice on the machine that I then profiled, whose page faults were slow.

**Cause.** A late response makes a client probe its gateways and replace connections, about 250 a second here. Each new connection started a name lookup of **every** gateway, to keep their last known addresses current,
and each lookup takes a thread. With 12 gateways that was 3,000 threads a second. Their stacks took 44% of the machine, mostly in clearing pages and in TLB shootdowns, so responses stayed late.
The earlier limit of 100 probe connections a second ([gateway-failover](../../decisions/gateway-failover.md#probes-of-many-clients-in-one-process)) had assumed that a connection costs one handshake.

**Wrong guess.** I first blamed the rule that declares a gateway failed when another answers sooner, which is unsound while the client itself is slow, and sketched timeouts from the process's median latency and from the kernel's socket state.
The profile showed `inet_pton4` and `clear_page_erms` in unnamed threads, and only 11% in gRPC's connection set-up. That rule is unchanged.

**Fix.** A new connection looks up its own gateway. The others are looked up only if their addresses are unknown, older than 30 s, or timed out.

**Result.** In the next run, at 190,000 on the same machines, no driver collapsed and no job failed. That is one run. `GatewayAddressesTest.DoesNotRefreshARecentAddress` covers the rule; the collapse itself was not reproduced on one machine.
