# O5: waiting metadata nodes advised the override that loses data

**Found by** an operator stress test, after a site's power loss from which one machine of three did not return.

**How it shows.** The two other metadata nodes wait, because a restarted node cannot exclude that its disk is old. Their status advised
`cluster recover-metadata`, which needs `--accept-data-loss`. The tester ran it, and the outage continued, because the stores wait too.
With an empty replacement machine, jobs resumed after 5 s.

**Fix.** The status advises that replacement, and so does the override's refusal without its flag. The override is advised only where
two logs are missing or contradict each other, which no empty node can repair.

**Test.** `SupervisorTest.AdvisesAnEmptyReplacementForALostNodeWhichLosesNothing` follows the advice and reads the record.
