# A padded `TRUE`, and a numeric note below Booleans, were scored as unknown categories

**Found by** an independent test of the fixes for respelled Booleans and numeric notes.

**How it showed.** Python scored `"TRUE "` beside the category `True`. A CSV file's note `2024,` got a score in a column of `True` and `False`.

**Cause.** The first was a regression: merging two functions that convert to lower case dropped the trimming. In the second, Booleans counted as the
numbers that a note may resemble. Its test then showed a third: notes were not looked for at all if the category column had a value for
`unknown` but none for `missing`.

**Fix.** The text is trimmed, Booleans do not count, and notes are looked for whenever one unknown category makes an empty record valid.

**Cost.** With such a circuit, a patient who has only an unknown category needs an identifier or `--no-summary-rows`. `--no-header` makes
the first row a record.

**Tests.** `PreprocessingTest.APaddedSpellingOfABooleanCategoryIsAmbiguous` and `TextColumnTest.BooleansAreNoNumbersThatANoteCouldResemble`, which fail
without the fix. A first test through the command line passed without it, because a file's cells are trimmed earlier.
