# Reading CSV files without guessing

## Problem

A misread cell is a wrong answer that no ciphertext check can catch, because the wrong number is
encrypted correctly. A skipped row is as bad: every later score lands beside the wrong patient. Hospital
files come from spreadsheets, so a reader that accepts only RFC 4180 would refuse most of them.

## First decisions

libcsv splits cells, in strict mode. In its lenient mode a stray quote joins rows silently. What we
wrote is only the inference of the layout, from the first 1,000 rows.

| Question | Options | Chosen |
|---|---|---|
| Delimiter | Count the candidates in the first line; or parse with each and keep the one under which the circuit's columns are found | The second. The first line may be a title, and decimal commas outnumber the semicolons of a file without a header |
| Decimal separator | Accept either in every cell; follow the delimiter; or let the first unambiguous value decide | The third, with the delimiter's convention if no value decides. Accepting either reads `1.234` in a German file as 1.234 instead of 1234 |
| Is the first row a header? | Yes if any cell is not a number; or only if no cell is a number or a marker such as `NA` | The second. The first drops a record that has one missing value. Markers are case-sensitive, because `Na` is sodium |
| The header `0,1,2,...` of a data frame | Always refuse; never; or only above a row of fractional values, from four columns on | The third. Always refusing would reject the ordinary test record 0, 1, 2, 3 |
| Blank rows | Skip | Skip, except inside a table of one column, where a blank row is a missing value |
| Identifiers between `encrypt` and `job result` | In the batch file; or in the tenant's directory | The directory, because a batch file is made to be carried elsewhere |

The first title rule required a header after the title. A test with a title above a table without a
header failed, so a single text cell above a wider table is now a title too.

I then ran 65 variants of a five-record file, each saved or typed in another way, through
`keylease run`. 50 gave the expected result and 15 were refused with their cause: missing and
non-numeric cells, thousands separators, a totals row, a units row, a code fence and empty files. None
was misread.

## A million rows

The input has 1,000,000 rows of 30 features and an identifier, 226 MB, at `full`. The 32-core machine
was shared, with a load average of 25 to 35.

| Command | Wall time | Peak memory |
|---|---|---|
| `job list`, the fixed cost of a command | 0.12 to 0.14 s | |
| `run`, 569 rows, cold keys | 1.2 s | |
| `run`, a million rows, before the fix below | 30.4 s | 427 MB |
| `encrypt`, before the fix | 14.4 s | 187 MB |
| `submit`, a batch of 761 MB | 3.9 s | 136 MB |

I expected encryption to dominate `encrypt`. The profile put over half of it in reading the file, and
`memcmp` first: trimming compared each cell with three kinds of space at both ends, and parsing compared
it with three signs. Both now return at once for an ordinary cell. Alternating runs of `encrypt`:

| Before | After |
|---|---|
| 15.2 s | 10.0 s |
| 14.6 s | 8.0 s |
| 16.2 s | 11.7 s |

What remains is three passes on one thread: validation, identifiers and encryption. Spooling the parsed
numbers would leave one, but would write cleartext patient data to a temporary file, so only a pipe,
which cannot be read twice, is copied.

## The worst gap was not in the reader

`keys generate` took 0.6 s in four of six runs and 10.5 s in the other two, and the coordinator's log
showed the generation committed at once. The process was waiting in gRPC's shutdown. The likely cause is
its backup poller, which a blocked write starts and which polls for 10 s. With gRPC kept initialized until
exit, six of six runs took at most 1.6 s, under a higher load.

## Records keep their identity

### Problem

The 65 variants above were all harmless forms of a correct file. Damaged files were another matter: the
reader skipped what it did not recognize. Each of these exited with 0 under 0.3.0, and I reproduced all
but the last with its program.

| File | 0.3.0 |
|---|---|
| `age,bmi⏎,⏎61.0,27.5` | Dropped the empty record, so each patient got the next one's result |
| `A17,61,27.5⏎id,age,bmi⏎k33,50,22`, as after `shuf` | Took the first record for a title |
| `61,27.5⏎50;22⏎38;24`, as after `cat` | The same |
| `age⇥cd4⇥bmi⏎61⇥1.250⇥27,5`, with `bmi` unused | Read 1.25 |
| `<5⏎112.5`; `1,2,3,4⏎5,6,7,8`; `day_1,day_3,day_2` | A record as the header, a header as a record, columns out of order |
| A last row `Average,50,25` | Scored it |
| `t,dose` for the columns `t` and `T` | Read both from `t` |
| A file that is rewritten between the three passes | Scores under other patients |

R's `"age","systolic","diastolic","note"⏎"1",67,142,88,""` gave 67 and 142 for the two pressures.

### One pass

| Option | Verdict |
|---|---|
| Keep three passes, and compare a hash of each | Detects a rewrite, but a pipe still needs a cleartext copy |
| Encrypt under CKKS while reading | No temporary numbers, but the record count, which selects the plan and is in the job's header, is known only at the end. A retry and `--check` would need the records again |
| Parse once into a spool under AES-GCM, with a key that lives only in the process | Chosen. The encryptor keeps its rewindable source. It costs 8 bytes a value in `$TMPDIR`, and nothing below 1 MiB |

One pass can still splice two versions of a file at a block boundary, so size and modification time are
compared after each block. Inputs that name the same file or pipe share one reader. Identifiers stay in
memory, at their text plus 4 bytes each, because they are verified as a whole before the first is written.

The same spool withholds an output from a pipe until every value is verified, and from a file system
without `O_TMPFILE`, where a named temporary file would outlive `SIGKILL` during the whole decryption.

`encrypt` of 1,000,000 rows with 30 features and an identifier (228 MB, `full`), alternating, at a load
average of 55 on 32 cores:

| | Wall time | User time | Peak memory |
|---|---|---|---|
| Three passes | 23.0, 23.6, 20.6 s | 13.4, 12.3, 12.4 s | 209, 218, 203 MB |
| One pass | 16.4, 20.6, 11.9 s | 9.0, 8.7, 10.3 s | 245, 243, 220 MB |

libcsv and number parsing are now under a tenth of the profile. Page faults (17%) and the transforms lead.

### Fewer guesses

| Question | Options | Chosen |
|---|---|---|
| What is a title? | Anything above the header; nothing; a row that is no record under any delimiter | The third. `Exported on May 5, 2024` passes above three columns, and `Year,2024,,` does not |
| Records with one more cell than the header | A trailing delimiter; R's row names; refuse | R's only with R's quoting. I first wanted to accept a trailing delimiter if the last column is used, but `age,bmi⏎1,67,` has both readings even then |
| A row of empty cells | Skip; refuse | A record without values, unless an identifier column shows that nobody is meant, or no record follows. Below the table it shifts nobody and spreadsheets save many, so it is reported. With `--on-invalid skip` it gets its empty row there too |
| `1.250` without proof of the separator | Always refuse; follow the delimiter | Follow it, unless any column of any row contradicts it, or the same column has plain integers outside a comma-separated table. Always refusing would reject every table with three decimals |
| Summary rows | Labels; arithmetic | Labels. The last of the records 1, 2, 3 is the sum of the others. A patient with such a label needs `--no-summary-rows`. A summary with an unknown label is still scored |
| A contradiction under `--on-invalid skip` | Skip the record; refuse the file | Refuse for a second header, another decimal separator or a wrong cell count, because they put the other records in doubt |

I first split summary labels at `_` too. By estimate, a few of a million base64url pseudonyms would then
have been refused for starting with `sum_`.

### What the tests found

`DamagedExportTest` saves parts of the examples in random dialects and damages them in 12 ways. It runs
4,000 seeds, and 200,000 passed once. It found three misreadings in the new code:

- Ditto marks in two rows are valid CSV, and swallowed a record. The check for that counted delimiters
  after the cell had been trimmed, so it missed tables with spaces.
- The same marks in the first two rows of one column became its header.
- I had accepted a space as a thousands separator, so the extra cell in `7 115.7354` gave 7115.7354.

It also failed twice for damage that leaves no trace of a record: a blank line, and an empty last row.
Those are reported as skipped, and the test no longer produces them.

Of 208 variants of three record files and a trace, none was misread, except that a circuit without
`columns` cannot notice exchanged columns with arbitrary names. The summary now says which columns were
read by position. `1,040.0` was refused although it has one reading, and is now accepted.

### Limits of the process and the file system

Under `ulimit -v` of 2 GB, `run` aborted when it started a thread: each one reserves a stack and an arena
of 64 MiB. The client now starts one thread per 512 MiB of such a limit, and works from 1 GB. At 500 MB
it fails with `LIMIT_EXCEEDED`. NFS lacks `O_TMPFILE` and `RENAME_NOREPLACE`, and locks only what is open
for writing, so never a directory. A preloaded library imposes those three rules in a test; no real NFS
server was used.

## A second look at summary rows

Seventy further files, written without reading the reader, found three summary rows that were scored:
`All patients`, `Σ` and `Subtotal ward 1`. A word list cannot cover every language, so a last row is now
also refused if it alone has another form of label and holds the sums or means of the rows above. The
values alone are not enough: the records 1, 2 and 3 of a small test would be refused. A last line `""`,
which is how pandas writes a missing value of one column, was skipped and is now refused.

## What is accepted, refused and ambiguous

If the circuit names `columns`, they are matched by header, in any order, and other columns are
ignored. An exact name takes precedence. Otherwise letter case is ignored, space, `_`, `-` and `.` are
alike, and R's dotted names match. Without `columns`, the values are read by position, under an
optional header, and the row index of pandas or R is ignored.

| Accepted | Refused, with the row and the cause |
|---|---|
| UTF-8 with or without a byte-order mark; LF, CRLF or CR | UTF-16, workbooks, Parquet and gzip; a file that changes while it is read |
| Commas, semicolons, tabs, `\|` or single spaces; quoted cells; R's `write.table` | A misplaced quote; a row with more or fewer cells than the others; a second header; a row over both 4 MiB and 64 bytes per column |
| Titles above the header | A row there that could be a record under any delimiter |
| Blank lines, and empty rows below the table | Without `--id-column`: a row of empty cells above a record, which in a table of one column includes a blank line |
| Decimal points or commas; exponents; `1,234.5`; `True` and `False` | Invalid records: an empty identifier, a value outside the declared range or resolution, and without preprocessing an empty cell, `NA` or other text |

Titles and empty rows are reported in `skipped_row_count`, and the first 20 in `skipped_rows`.

Where a file can be read in two ways, the message names both, and an option decides:

| Ambiguity | Option |
|---|---|
| The delimiter, which is inferred from the first 1,000 rows | `--delimiter` |
| `1.250` or `1,250`. A value such as `1.5` settles the decimal separator. Without one it is a comma in a file with semicolons and a point otherwise, unless another column contradicts that or, outside a comma-separated table, the same column has plain integers | `--decimal-separator` |
| By position: a first row of integers that count up from 0 or 1, a header such as `day_1,day_3,day_2`, or a column named like `patient_id` | `--header`, `--no-header`, `--id-column` |
| A row labelled `Total`, `Average`, `Max` or the like; a last row that alone has an empty first cell, or another form of label with the sums or means of the others | `--no-summary-rows` |

## Rules in 0.5.0

If the circuit names `columns`, they are matched by header, and other columns are ignored. An exact name takes
precedence; otherwise letter case and the differences between space, `_`, `-` and `.` are ignored. Signs
count: neither `HER2-` nor R's `HER2.` matches `HER2+`. Without `columns`, values are read by position, under an
optional header, and the row index of pandas or R is ignored.

- The encoding is UTF-8, with any line ending; other encodings, workbooks, Parquet and gzip are refused. Commas,
  semicolons, tabs, `|` or single spaces separate the cells, which may be quoted. The spaces around a cell and the
  Unicode normal form do not count.
- Numbers may have decimal points or commas, exponents and thousands separators. An ordinary space may separate two values,
  so it is refused as a separator of thousands. `True` and `False` count as 1 and 0.
- Titles above the header and empty rows below the table are skipped and reported in `skipped_rows`. So are a database
  client's rules, such as `---` below the header or `+---+`, and its footers, such as `3 rows` or `Time: 0.4 ms`, unless they are declared
  categories. Between two records, `---` or a footer counts as a row of empty cells if it has as many cells as they do.
- A record is invalid if its identifier is empty or a value violates its range or resolution. Text and missing values
  are invalid unless the circuit has preprocessing.
- A row may have 4 MiB, or 64 bytes per column if that is more.
- Inputs with `columns` may share a file. If several files have the identifier column, they must agree row by row.
- A malformed file is refused with the row and the cause. Examples are an extra cell, a second header and, without
  `--id-column`, a row of empty cells between records.

Where a file has two readings, the message names both, and an option decides:

| Ambiguity | Option |
|---|---|
| The delimiter | `--delimiter` |
| Whether `1.250` or `1,250` is an integer. A value such as `1.5`, in a column that is read as numbers, settles this; otherwise a file with semicolons has decimal commas, and one with commas decimal points. Any other file has decimal points only if the integers exceed their ranges | `--decimal-separator` |
| Without `columns`: whether a first row such as `0,1,2`, `2,3,4` or `0`, the only row of ascending integers, or one of unknown categories, is a header, or a column such as `patient_id` is an input | `--header`, `--no-header`, `--id-column` |
| Whether a file that has one decimal separator uses the other for thousands, as in `1,250` beside `61.5` | `--decimal-separator` |
| Whether rows with one more cell than the header have row names of R or decimal commas | `--decimal-separator .` for row names |
| Whether a row is a record, if its identifier or its first cell, before or after a row index, is only a word such as `Total`, `Subtotal`, `Sum`, `Mean` or `Average`. Any other row gets its own output, whatever its values | `--no-summary-rows` |
| For a statistic of the batch, also: if a row has a label such as `Ward 4 Total` or `All`, no identifier, the sums of other rows to within the rounding of their cells, or their means under a label that stands out or to more digits than chance explains | `--no-summary-rows` |
| Whether an unknown category that is alone in one of the last rows is a footer, if it contains the count of the records above it, follows a footer or [does not resemble the records](../bugs/records/database-footer-scored.md#footers-without-a-count) | `--no-summary-rows` |
| If the circuit imputes every column: whether a row without values is a record, if it follows a header of several rows or has an unusual cell and no usual identifier, as in `Ward A,,`. In a circuit of several columns, an unknown category is no value, unless it is a number in a column that has others | `--no-summary-rows` |

A number in the first column may be a row index, so it identifies a record only if `--id-column` names that column.
