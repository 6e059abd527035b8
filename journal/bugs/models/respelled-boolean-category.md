# `TRUE` was an unknown category beside the category `True`

**Found by** following a lead of an independent test.

**How it showed.** With the text categories `True` and `False` and a value for `unknown`, the cell `TRUE`, as Excel saves it, got that value.

**Cause.** Only the other spellings of a number were invalid, although programs rewrite Booleans too.

**Fix.** `CellConverter` treats another letter case of a category `true` or `false` likewise, in every client. Categories that are Booleans
rather than texts were read in any case already.

**Rejected.** Reading it as the category: letter case counts, and the model reads the string `"TRUE"` as unknown.

**Cost.** Such a record is invalid even if it was meant as unknown. Translations such as `WAHR` are still unknown categories.

**Test.** `TextColumnTest.AnotherSpellingOfABooleanCategoryIsInvalid` fails without the fix.
