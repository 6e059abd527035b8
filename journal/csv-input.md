# Reading CSV files without guessing

## Problem

A misread cell is a wrong answer that no ciphertext check can catch, because the wrong number is
encrypted correctly. A skipped row is as bad: every later score lands beside the wrong patient. Hospital
files come from spreadsheets, so a reader that accepts only RFC 4180 would refuse most of them.

## Decisions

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
