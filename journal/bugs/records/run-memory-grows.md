# The memory of `keylease run` grew with the row count

**Found by** measuring a suspicion from reading, on a machine with 32 cores.

**Cause.** The program holds only a few parts of 8 MB, but each thread's arena of malloc kept the ones that it had freed.

**Fix.** The command line uses two arenas, as it did under a limit of the address space.

| Peak memory of `run --id-column`, MiB | 1 million rows | 4 million | 16 million |
|---|---|---|---|
| Before | 103 | 235 | 431 |
| Two arenas | | 153 | 193 |
| A fixed `M_MMAP_THRESHOLD` of 1 MiB, not chosen | | 188 | 211 |

**Cost.** Threads share the arenas' locks. On a loaded machine, 4 million rows took 16 s instead of 18, and 16 million 63 s
instead of 59, each measured once.

**Test.** `ProcessSetupDeathTest.FreedJobPartsDoNotAccumulateWithTheThreadCount` measures the heap after eight threads have
each freed a part: 64 MB without the fix. The peak of a whole run shows only after millions of rows, and has no test.
