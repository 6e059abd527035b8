# O2: a replaced host that returned evicted its replacement repeatedly

**Found by** an operator stress test with 13 nodes in network namespaces.

**How it shows.** A metadata host drops off the network, is replaced under the same host name, and returns. The replacement then served
14% and 38% of the time in two runs, and the loss of one other metadata node stopped the cluster for the 30 s observed. The control
served 100% and recovered in 0.6 s. Two workers of one name alternated too, with 891 attachments. Stores and coordinators held.

**Cause.** Both processes have the same name and certificate. Each rejoin evicts the slot's member, and each worker's hello replaced the
attached one.

**Fix. A name belongs to the process that the node's address reaches.** Each process has a random instance identifier, which is in the
hello of its connections.

- Before a metadata node rejoins or plans a restart, a peer connects to that node's address and returns the identifier that it finds.
- When a second process attaches as a responsive worker, the coordinator connects to the worker's address in the same way.

The other process takes no part, says so in its status, and checks again every 2 s. If the host name is pointed back, it takes over.

**Rejected** without a prototype.

| Design | Flaw |
|---|---|
| An instance identifier in the roster, and an evicted instance stops, as the finder proposed | An old host that reboots is a new instance. It would evict the replacement, which would stop for good, although no peer can reach the old one |
| The later start wins | The same, and it depends on clocks |
| A process connects to its own address | Many hosts map their own name to a loopback address |
| The attached worker always stays | After a coordinator's failover, the old host may attach first |

With the finder's workload, the replacement of either role now serves all of the time, and the longest gap is 0.3 and 0.5 s, also through
the loss of a second node.

**Cost.** One TLS handshake per rejoin or restart, and per attachment of a worker whose earlier process still counts as responsive.

**Test.** `HostNameTest.replaced_hosts_return` resumes an old metadata host and an old worker, then restarts both. It timed out without the fix.
