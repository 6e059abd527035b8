# `1.250` in a tab-separated file was read as 1.25

**Found by** following a lead of an independent test of the clients.

**How it showed.** A count of `1.250` with the range 0 to 2,000 was scored as 1.25 if its column had no plain integer, as in a file of one
patient. The same held with `|`, with spaces, and in a file of one column.

**Cause.** Without other evidence, every delimiter but the semicolon implied decimal points. Programs of every locale write tabs.

**Fix.** Unless commas or semicolons separate its cells, such a file is refused if nothing settles the separator and an ambiguous value is
within its column's range as an integer.

**Rejected.** Refusing regardless of the range would stop tables of three decimals that have only one valid reading, such as a BMI of `27.125`.

**Cost.** A file whose only fractions look like `27.125` needs `--decimal-separator .` if their range is wide, or if only trees or
encoders read them, which have no range.

**Tests.** `RefusesTwoValidReadingsIfTheDelimiterImpliesNoDecimalSeparator` and the next test of `tests/cli/text_column_test.cc` fail without the fix.
