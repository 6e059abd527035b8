# `#NA`, `-nan` and other missing values were unknown categories

**Found by** an independent test of the clients, as a lead.

**How it showed.** `pandas.read_csv` reads `#NA`, `-nan` and `-NaN` as missing. The command line scored them as unknown
categories without an error, and refused them in a column of numbers. In a file without a header, a first record of such
cells was taken for the header and dropped.

**Cause.** `IsMissingValue` had 11 of pandas's 19 spellings, and the detection of headers had a list of its own.

**Fix.** The list has all of pandas's spellings, `NaT`, and Excel's `#N/A` in other languages, such as `#NV`. The detection
of headers consults it. A category with one of these texts still takes precedence.

**Not included.** Excel's other errors, such as `#DIV/0!`, and the `.` of SAS and Stata are texts to pandas and R, and so to
a model that was fitted on them.

**Cost.** Without `missing`, such a cell is now invalid instead of unknown. Like `\N`, the spellings `NaT` and `#NV` are
missing although `pandas.read_csv` keeps them as texts. In a program's strings, `exact_text` refuses them.

**Tests.** `test_every_spelling_of_a_missing_value_is_missing_in_every_client`, which takes the list from the installed
pandas, and `test_first_row_of_missing_values_is_no_header`, in `python/tests/test_client_agreement.py`.
