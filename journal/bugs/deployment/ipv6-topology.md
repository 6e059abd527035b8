# `cluster configure` accepted IPv6 addresses, on which no node starts

**Found by** the fix of [SEC-11](../gateway/tenant-exhausts-gateway.md).

**How it showed.** A gateway with the listen address `[::]` could not bind its metrics port, and did not start.

**Cause.** Debian's build of CivetWeb 1.15 has no IPv6 (`mg_check_feature` returns 0), but the topology's check accepted
both address families.

**Fix.** The check refuses an IPv6 address to bind, and names it. No document promised IPv6, and no such node ever ran.
Supporting it would need another HTTP library, and was not tried.

**Cost.** None.

**Test.** Two cases of `TopologyTest.ErrorsNameTheCause`, which fail without the fix.
