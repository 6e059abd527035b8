# A resumed upload waits, and can be refused, on nearly full stores

**Open.** It costs availability, and loses nothing. **Found by** a tester of [the bound on repeated uploads](repeated-starts-reserve-the-stores.md).

**How it showed.** Three stores had 80 MiB plus 3.3 times the size of a 33.6 MB batch free. `keylease submit` was interrupted after 12 s on a throttled link, and repeated without the throttle.
The repetition took about 14 s, against 1.1 s for an uninterrupted one. In one of two runs it then failed with `DISK_FULL`: the job takes "up to 103.3 MB, and the stores have 100.8 MB left".

**Likely cause,** not traced. The second upload does not fit beside the first, so `RenewAdmission` ends the admission once it has no progress.
The new admission meets `CheckStoreSpace` while the stores still report the discarded parts as used.

**Fix.** None was tried. The check could count the parts that await deletion as free, or return a retryable error until the stores have reported again.

**Test.** None. The refusal depends on the order of the parts' deletion, the stores' reports and the client's retry, so no quick deterministic test was written.
