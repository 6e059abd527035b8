# A repeated write of a large object needed its space again

**Found by** rerunning the script of [the missing payloads](../backup/study-message-without-payload.md), whose restore now failed in 2 of 2 runs.

**How it showed.** The restore of studies' payloads of 40 MB to nearly full disks waited for minutes, and failed with "store group 0 has no quorum". All three stores had the payload, but slot 0 kept refusing it for lack of space.

**Cause.** A store discards a repeated content at its commit, but one of 8 MiB or more is first written to a file of its own. That was rare until writes to a study's names were arbitrated: they reach the arbiter twice.
Without metadata, a restore cannot exclude the store that refuses. In a running cluster it would have been excluded.

**Fix.** A store writes no such file if it already has the intact content.

**Cost.** One more lookup per large write. A repeated one reads the stored content twice instead of writing it.

**Test.** `FullDiskTest.ARepeatedWriteOfALargeObjectNeedsNoSpace`, which failed without the fix.
