# A waiting metadata node did not say that its release is too old

## Symptom

`compatibility.RollingUpgradeFailsNoJob` passed five runs of CI and failed the sixth. After `cluster upgrade`, it starts every node with the old release, and waits for
`metadata-0` to report the leader record's format version. That node's status never did.

## Cause

A restart of all three members starts etcd only on the two with the most recent logs. The third rejoins once a leader's database has passed its check, which a release that
cannot read the leader record never reaches. So the third said only "waiting for a leader with an intact database", which suggests a damaged disk. Which node is the
third depends on the order in which they stopped. Stopping `metadata-0` four seconds before the others showed it at the first attempt.

## Options

| Option | Outcome |
|---|---|
| Let the test accept any node | An operator who reads the third node's status still looks for a damaged disk |
| Store the cluster version beside each log | One more file that can be old, for one message |
| **Each member publishes its check's error, and a waiting one quotes the leader's** | It also covers a damaged database, and one that has no checksum |

The test now gives `metadata-0` the shortest log, and requires the message of all three nodes.
