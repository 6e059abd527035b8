# K7, K8, K10, K11: inputs whose bytes have two meanings

**Open, and no fix is possible.** **Found by** a reading of the journal: each was a stated limit without a test.

A client sees the circuit, the options and the input's bytes. If a mistaken input and a clean one agree in all three, it gives both the same answer: reading the clean one misreads the other, and refusing the other refuses a clean file.

| ID | The bytes | The mistaken input | The clean input | What decides |
|---|---|---|---|---|
| K7 | `3 5 4 12 7 2 9` | Two wards, and the first one's subtotal | Seven patients | Identifiers, or a `max` that fits one record |
| K8 | `sex F M Fertig` | Two patients and a program's last word | Three patients, one of an unknown category | A second column. `unknown_category_counts` reports it |
| K10 | `3 5 4` | Two patients under the column label 3 | Three patients without a header | `--header`, or an input with `columns` |
| K11 | An array of shape (1, 2, 2) | The record with its axes swapped | Its transpose, which is another valid record | Nothing; the model's own library accepts it too |

The other cases of these rows have the same form: a heading whose cells resemble an imputed patient's, and an export whose texts resemble no category.

What the bytes can decide is checked: [subtotals](subtotals-in-any-order.md), [footers](database-footer-scored.md), [numbered headers](single-column-header-scored.md), [headings](heading-scored-as-record.md) and
[shapes](channels-last-flattened.md). Those entries have the attempts at stricter rules, and how many clean files each refused. No further heuristic was added.

**Tests.** `test_known_record_issues.py` builds each pair, asserts that their bytes are equal, and expects the failure.
