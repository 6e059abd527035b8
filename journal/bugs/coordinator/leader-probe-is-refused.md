# A standby took every leader for silent after an outage of etcd

**Found by** an independent test under load, in a log: at each loss of etcd's leader, the healthy coordinator reported
`refused the certificate` of its own standby.

**Cause.** The [probe of the leader](../../decisions/zones.md#the-gap-after-a-zones-loss) was a status call, which only operators may make. It
always failed, so an outage of etcd counted against a healthy leader too, and one missed heartbeat afterward caused a takeover. That is the
shorter timeout that the design had rejected. No data was at risk. The probe's only test lost the leader, where a failure is the right answer.

**Fix.** The probe fetches the leader's hello, which any role may do.

**Test.** `FailoverTimeTest.AnOutageOfEtcdDoesNotCountAgainstALeaderThatResponds`: the leader was deposed with all 8 seeds before, and with none
afterward. A first version with an outage of 3 s failed either way, probably because the leader's attempts double their timeout, and the next one began only after 6 s.
