# F41: a takeover from a silent leader took up to 21 s

**Found by** a tester with hundreds of workers.

**Symptom.** The standby led after 1.6 s, but no result came for 3 to 6 s with 200 workers, and for 11 to 21 s with 1,000. An outage of etcd saturated both coordinators.

**Cause.** Every worker probed the standby with a new connection at the same moment. Most probes timed out after 0.8 s, when the standby had done most of their work, and then waited up to 20 s. A successful probe was closed, and its
worker connected again. The gateways waited in the same queue.

**Fix.** A heartbeat's response says whether the coordinator is a standby, and each node keeps an idle connection to it for the stream. A takeover needs no handshake, and a time without a leader causes none.
A former leader's late message is ignored while the present one responds. [The decision](../../decisions/bounded-handshakes.md) has the options, numbers and costs.

**Tests.** These failed on 0.5.0: `FailoverTimeTest.ATakeoverNeedsNoNewConnection`, `AnOutageOfEtcdCausesNoRepeatedConnections`, and `test_many_workers.py`, with 403 connections instead of none.
That test's first bound grew with the elapsed time, and 0.5.0 met it on a loaded machine, so it is now fixed. The tester's script passes with 1,000 workers, with a gap of 1.9 s.

**What remains.** At 120,000 jobs a minute on one shard the gap was 3.1 s, of which 2.7 s passed before the term started.
