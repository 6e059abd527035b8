# A resumed upload waited, and was refused, on nearly full stores

**Found by** a tester of [the bound on repeated uploads](repeated-starts-reserve-the-stores.md), which caused it. 0.5.0 does not have it.

**How it showed.** Three stores had 80 MiB plus 3.3 times the size of a 33.6 MB batch free. `keylease submit` was interrupted after 12 s on a throttled link, and repeated without the throttle.
The repetition took about 14 s, against 1.1 s for an uninterrupted one. In one of two runs it then failed with `DISK_FULL`: the job takes "up to 103.3 MB, and the stores have 100.8 MB left".

**Causes.** The repeated start had to pass a space check in which the stored parts count three times: in the stores' report, in the shard's total and in the tenant's margin. It failed, so the admission was replaced after its idle timeout.
The new admission then met a report that still had the discarded parts, and their charge had ended with their deletion.

**Fix.**

- The only upload of an admission needs no further space, because it reuses the stored parts. If a second does not fit, it takes over once the first has shown no activity for 3 s, [pending parts](interrupted-upload-holds-quota.md) included.
- `DISK_FULL` is final for a client, so it needs a job that would not fit after every deletion that is under way. Released inputs now count as reclaimable for 10 to 12 s.
  A tester of the core found the same refusal after a coordinator's crash during an upload. A new leader does not know those parts, so it gives `OVERLOADED` instead for its first 12 s.

A takeover without any wait was rejected. Two live clients would then store up to half of the inputs twice outside any reservation, and the accepted job's results could lack that room.

**Cost.** A job that can never fit can be refused up to 12 s later. A client that pauses for over 3 s beside a second submission of its batch can store parts twice without a reservation.

**Tests.** `StoreSpaceTest.AResumedUploadKeepsItsPartsAndNeedsNoFurtherSpace`, `.DeletedPartsCauseNoFinalRefusalBeforeTheStoresReportTheirSpace` and `.ANewLeaderRefusesNoJobForGoodBeforeEarlierUploadsAreDeleted`.
