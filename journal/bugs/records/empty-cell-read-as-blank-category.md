# An empty CSV cell was scored as a model's category `" "`

**Found by** an independent test of the clients.

**How it showed.** A model had learned `" "` from an export that also had empty cells. On that file, `keylease run` exited
with 0, and every row with an empty cell had a wrong probability, 43 of 200. Python was right.

**Cause.** The reader trims cells, and categories are compared without their spaces, so the empty text was that category
before it could be a missing value. The same held for `NA` beside a learned `"NA "`.

**Fix.** If a cell spells a missing value, and its column has that text with spaces among a model's `exact_text` categories,
the reader parses the row again without trimming. The cell is the category only if it has exactly those spaces. If a space
before a quoted cell makes that parse fail, the cell is refused as ambiguous.

**Cost.** The reader keeps a copy of the current row's text.

**Test.** `TextColumnTest.AMissingValueIsNotAModelsPaddedCategory`.
