# Lost zones and lost power on separate machines

**The questions.** A process that is killed on one machine loses no unsynchronized write, and its peers see its connections close.
Do acknowledged results and accepted jobs survive when every machine really drops such writes, with provisional jobs, batched result writes and the in-sync set?
And how long does a silently lost zone stop a loaded cluster?

**Method.** 40d89896 on three zones. Each had a worker of 4 AMD EPYC cores, and one machine of 8 cores with a metadata node, a coordinator, a gateway and a store on a disk of 8 GB. A seventh machine ran the clients. Each row is one run.

## Power

24 callers ran `keylease run`, or `encrypt` and `submit`, on new records for 85 s. Meanwhile all three metadata and store machines lost power at once, three times, once with all workers. Two of them also lost it 4 s apart.
A power loss killed the processes and dropped their unsynchronized writes, and they restarted 1 to 3 s later. Afterward every job was read again.

| Jobs | Count | Outcome |
|---|---|---|
| Acknowledged to `run` | 3,239 | Each returned the same decrypted text, within its bound |
| Accepted by `submit` | 1,159 | Each finished, within its bound |
| Commands that failed | 0 | |

## Zones

`secure` with 6 tenants met its limit at 38,000 jobs a minute and missed it at 46,000. Each zone in turn was cut off silently for 10 s, 45 s apart.

| Offered | The zone also lost power | Longest time without a result | p50 | Wrong | Refused with `DISK_FULL` | Other failures |
|---|---|---|---|---|---|---|
| 36,000 | Yes | 3.0 s | 9.6 s | 0 | 18,963 of 94,785 | 0 |
| 31,000 | No | 2.4 s | 1.3 s | 0 | 6,228 of 89,572 | 0 |

**The target that no job fails is not shown.** A lost zone takes a third of the workers, so a backlog forms, and its inputs are stored. One tenant's jobs came to hold 2 GB, which was all that the keys had left of these small disks.
I chose the disks because only they can drop unsynchronized writes, and should have used larger ones for this test.

One thing is unexplained. In the second run, p99 began to rise about 20 s after the first zone had returned, and reached 70 s while the cluster completed about as many jobs as arrived. It fell only when the load ended.
The hot tenants change every 20 s, so a pool of three workers at 80% may simply never drain that tenant's share. There was no run of that length without faults to compare with.

## The same with larger disks

**The questions.** With 30 GB for each store, does the silent loss of a zone or of one machine, or a rolling upgrade, fail a job at 80% of the highest rate? Does the p99 of 70 s also occur without faults?
Does the rate hold for five minutes of overload, when stored backlogs cross real links and the driver has its own cores?

The machines were as above, with AVX-512 IFMA, and ran 9d579c04. `secure` with 6 tenants met its limit at 44,000 jobs a minute and missed it at 52,000. Each row is one run of 160 to 170 s at 35,000.

| Fault | Jobs | Failed or wrong | Longest time without a result | p50 | p99 | Arithmetic that ran once |
|---|---|---|---|---|---|---|
| None, for 35 s at 36,000 | 21,519 | 0 | 0.06 s | 0.13 s | 0.58 s | 99% |
| Each zone in turn is cut off for 10 s | 101,248 | 0 | 2.4 s | 3.1 s | 66 s | 78% |
| Each machine of 8 cores is cut off for 10 s, and then a worker loses power | 95,170 | 0 | **4.4 s** | 0.89 s | 32 s | 76% |
| All 15 nodes restart in turn with the next release, and `cluster upgrade` follows | 101,248 | 0 | 0.58 s | 0.45 s | 10 s | 78% |

With 3 times the load for five minutes, 40,200 jobs a minute completed: 45,000 in the first 90 s, and 34,000 to 41,000 afterward. The light tenant's p99 was 3.6 s.

So no job fails, but the runs show three defects:

- **The p99 was starvation, not a backlog.** In the first fault run, the slowest jobs of every second from 92 to 170 s ended with the load, while the median stayed between 1 and 9 s. They were all the hottest tenant's, and spent 55 s in windows and retries.
- **A fault leaves the pool slower.** The resident keys grew from 6.9 to 10.9 GB, and the share of the linear check never recovered. A job then took 12.1 to 14.6 worker core-ms, against 11.4 at 44,000 without faults.
- One takeover exceeded the target of 3 s.

### After the fixes

efa6075d has the [client's ordered windows](submission-windows.md), the [faster takeover](zones.md) and the [workers' new caches](workspace-policy.md). It ran on new machines, which were slower: a job took 15.1 worker core-ms at saturation, and
36,000 a minute missed the limit, with 31,400 completed. So the two tables did not alternate, and this run offered 25,000 for 260 s.

| Fault | Jobs | Failed or wrong | Longest time without a result | p50 | p99 | Arithmetic that ran once |
|---|---|---|---|---|---|---|
| Each zone, and then each machine of 8 cores, is cut off for 10 s | 110,812 | 0 | 2.3 s | 0.36 s | 10.0 s | 98% |

The slowest jobs arrived during the first cut, and the p99 of a second was back near 1 s within 25 s of each. Six cuts do not show the worst case: two of 20 in network namespaces, on a busy machine, took 3.3 s.

| Overload for five minutes | Completed a minute | Its lowest and highest 30 s | Worker core-ms | The light tenant's p99 |
|---|---|---|---|---|
| 3 times 31,000 | 35,200 | 30,400; 39,000 | 15.3 | 4.5 s |
| 10 times | 31,500 | 28,400; 34,900 | 16.7 | 4.8 s |

Both exceed the 31,400 from before them, and the 29,400 that a repeated search completed afterward. But the machines' speed drifted by a fifth, so the comparison cannot resolve 5%. The repeated search also began 10 s before the second run had ended, by my mistake.
The driver drops a noisy tenant's jobs beyond 2 GB of open ones, so most of the excess never reached the client library.
