# O1: with one of two name servers down, a failover never completed

**Found by** an operator stress test with 13 nodes in network namespaces, at 2,000 jobs a minute.

**How it shows.** The manual asks for host names. With the first name server silent, glibc gets each answer from the second after 5 s.
No job completed in the 60 s after the leading coordinator's loss, in 2 of 2 runs. A restarted store or metadata node did not rejoin.
The controls recovered in 2.5 s with both servers, and in 11.5 s with `options timeout:1`.

**Cause.** A connection's timeout of 5 s included its lookup, and nothing kept the result, so every attempt failed. etcd allows 1.5 s
for a connection, and gRPC calls between metadata nodes 1.5 s.

**Fix.** There are four resolvers, and each needed its own change.

| Resolver | Change |
|---|---|
| Frames | `NameResolver` keeps each name's last address. A connection waits 100 ms for a new lookup and then uses that. A lookup outlasts its caller's timeout, and a node looks its peers up when it starts |
| gRPC, in `keyleased` and `keylease` | `RES_OPTIONS` makes glibc ask the next server after 1 s. A channel keeps its addresses, so a coordinator now opens those to etcd when it starts |
| gRPC, in the client library | `GatewayAddresses` looks the gateways up in the background. While that is slow or fails, new connections use the last addresses, and are replaced once they are idle after 10 s |
| etcd | The programs' options, which also make Go use glibc, and `rotate`, so that some attempt starts at a server that responds |

A lookup of 0.9 s or more is logged as `name_lookup_slow`.

**Rejected** without a measurement.

- Using the last address at once, and refreshing it afterwards: the first connection to a replaced host would take 5 s to fail.
- IP addresses in etcd's member list: the list is in the log, so a full restart after a change of address would fail.
- A proxy in the supervisor, which would resolve for etcd: it adds a hop to every commit, and etcd also resolves names outside its dialer.
- Setting `RES_OPTIONS` in the client library: it would change the lookups of the program that embeds it.

**A wrong guess.** The library needed no change at first, because 5 s is within its probes' timeout of 10 s, and the finder's script passed.
But each probe and each replaced connection is a new channel with its own lookup. Single runs of the finder's workload, without a failed job:

| Fault, with the first name server down | Without `GatewayAddresses` | With it | Both name servers up |
|---|---|---|---|
| The leader loses power: time until jobs resume | 7.2 and 7.3 s | 3.4 s | 2.5 s |
| A gateway loses power: the slowest job | 28.7 s | 3.0 s | 1.6 s |

A restarted gateway, store or worker serves after 1.2 to 1.8 s, and a metadata node after 9.3 s.

**A wrong test.** The first test without any name server passed before the fix. It found the leader by `keylease_node_leader 1`, which also
starts that metric's help text, so it killed the standby. Corrected, it failed with the cache too: the standby had polled only one etcd
member, and a takeover reads two.

**Limits.** A library client's first connection takes the system's 5 s. With no name server at all, running nodes fail over, but a process that starts cannot find its peers.

**Tests.** `HostNameTest.one_name_server_fails` and `every_name_server_fails` timed out after 90 s without the fix, and take 14 and 5 s.
`NameResolverTest` and `GatewayAddressesTest` cover the caches.
