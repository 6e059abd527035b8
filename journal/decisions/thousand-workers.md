# A thousand workers under faults

## The questions for separate machines

One machine of 32 cores can start 1,000 workers, but cannot load them, cut them off or lose their unsynchronized writes. [The last run on separate machines](bounded-handshakes.md#measurements) had one shard,
100 tenants and one driver, which limited its rate. So these are open:

1. What is the highest rate of `thousand`, with 400 tenants and four shards, and what limits it?
2. At 80% of that rate, shard 0's leader is cut off for 12 s, its successor 30 s later, and a third of the workers another 30 s later. Does no job fail, is no gap longer than 3 s, and is p99 back within 1 s after 30 s?
3. At that size and load, what happens if a store or etcd's leader is cut off, the gateways restart, the offered rate exceeds the capacity, or the power fails?
