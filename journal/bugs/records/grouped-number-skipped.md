# `--on-invalid skip` omitted every value with a thousands separator

**Found by** an independent test of the clients.

**How it showed.** A file had `61.5` in one column, and `900` and `"1,250"` in another. It was refused as ambiguous, but with `--on-invalid skip`
exactly the records of 1,000 and more were skipped and reported. A mean was then 700 instead of 1,262.5.

**Cause.** Only a cell that proved the other decimal separator refused the file. One that might group thousands counted as invalid.

**Fix.** Both refuse the file, and `--decimal-separator` selects the reading. The manual now lists that refusal, which only the changelog had.

**Rejected.** Reading `1,250` as 1250 because another cell has a decimal point. Files that merge several systems' exports have both separators,
so that can be wrong by a factor of 1,000.

**Cost.** Such a file needs the option under `--on-invalid skip` too.

**Test.** `InputCommandTest.ACellThatMayGroupThousandsIsNeverSkipped`.

An independent test of the fix found the same with `1 250`. A thin space now groups thousands like the other typographic spaces, and an ordinary one
refuses the file. That test and `ReadsThousandsSeparatorsThatCanBeNothingElse` have these cases.
A third test added `1 250,5` in a file without other decimals, and the spaces U+2007 and U+200A. A cell with any other space, such as U+2008, is reported as invalid text.
