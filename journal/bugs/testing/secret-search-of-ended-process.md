# The fault check aborted when a compiler process ended during the search for secrets

**Found by** `make fault-check`, in one of its five clusters. It is a fault of the check, which could fail CI now and then.

**How it showed.** `regenerate_and_search` aborted with `/proc/2161/mem: No such file or directory`.

**Cause.** The check lists each node's processes and then searches them. A gateway compiles in child processes, which end at any time.

**Fix.** A process that has ended gives a report without searched bytes. The check accepts that only for a gateway's child, and
aborts for any other process as before. A child that still runs is searched.

**Cost.** None.

**Test.** `ByteSearchTest.AnEndedProcessHasNoSearchedBytes`, which fails without the fix, searches a zombie and a reaped process.
