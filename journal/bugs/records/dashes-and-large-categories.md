# F18: a first record of dashes was skipped, and saved categories were rounded

**Found by** a tester of the clients, without a script.

**A first record of `---` cells** was taken for the rule below a header, although later records used `---` for a missing value. Without identifiers, the later rows moved up by one.
The file is now refused, with both rows named, if the cells of that row are all equal and a later record has such a cell. If no later record has one, the bytes are those of a query's output, and the row is skipped and reported as before.
`NeverShiftsARecordThatResemblesThem` has the case.

**A categorical index of integers with a missing label** was saved through floats, so 2^53 + 1 came back as 2^53. A tester of the fix found the same in a `MultiIndex`. Such a level is now saved as nullable integers. Smaller integers keep their earlier text, because the
stored jobs' label hashes depend on it. `test_saved_categories_keep_large_integers_beside_a_missing_label` fails with 0.5.0.

Saved dates beyond 2262 raised an error under pandas 2. They are now parsed by NumPy in their own unit; pandas 3, which the tests use, did not show the error.
