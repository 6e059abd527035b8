# A redirected input file had no records

**Found by** a tester of [the second pass over input files](unprotected-client-memory.md), which caused it. 0.5.0 was right.

**How it showed.** `keylease run c --input x=/dev/stdin < in.csv` failed with "the file has no records", at 3 and at 300,000 rows, and so did `/dev/fd/N` of a regular file. `-` and pipes worked.

**Cause.** The path resolves to a regular file, so it got two concurrent readers. But a named descriptor is duplicated, to keep its offset, and so both readers shared one offset.

**Fix.** `CanReadFilesAgain` is false for every path that `OpenInputFile` duplicates. No other caller of that function opens a path twice.

**Test.** `InputCommandTest.ADescriptorOfARegularFileIsAnInput` failed before the fix.

**Cost.** Such an input is parsed once, as `-` is, so a bit that flips during its parsing is not detected.
