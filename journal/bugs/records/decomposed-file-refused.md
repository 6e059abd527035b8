# A converted model refused a CSV file in decomposed Unicode

**Found by** an independent test of the clients, as a lead.

**How it showed.** A model with an unknown category had learned `mäßig`. `keylease run` refused a file that spelled it with a
combining accent, although docs/commands.md says that a file's normal form does not count.

**Cause.** [`exact_text`](../models/converted-cells-and-objectives.md) refuses a cell that the model would read as unknown. For a
file it excused spaces and missing values, but deliberately not the normal form.

**Fix.** The normal form belongs to a file's syntax too: it is chosen by the program that exported the file, and says nothing
about the patient. A model that has learned both forms as two categories still gets each by its bytes.

**Cost.** `pandas.read_csv` does not normalize, so the original model agrees only on the file in its own normal form, as it
does only on trimmed cells. A program's decomposed string is refused as before.

**Tests.** `ExactTextAcceptsTheSyntaxOfAFile`, which expected the refusal, and
`ExactTextDistinguishesNormalFormsThatAreBothCategories`, in `tests/cli/text_column_test.cc`.
