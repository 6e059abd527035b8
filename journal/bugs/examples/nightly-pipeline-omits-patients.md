# WRONG-13: the nightly pipeline omitted patients

**Found by** an independent test of the Python client.

**How it showed.** With zero-padded text identifiers, it scored 100 of 1,000 patients and exited with 0.

**Cause.** It converted the last identifier of a batch to an integer, which SQLite then compared as other text. The same
assumption omitted negative identifiers (it started after -1), NULL, and a repeated identifier at the end of a batch.
It also resumed at `max(id)` of the scores, which ignores the collation of `patients.id`.

**Fix.** Identifiers keep their SQLite type, the first batch has no condition, and a run resumes after the row that was
stored last. A NULL or repeated identifier, or a batch size below 1, is an error.

**Cost.** One more scan of the identifiers at the start.

**Tests.** `test_the_nightly_pipeline_keeps_identifiers_of_any_type` and
`test_the_nightly_pipeline_refuses_a_null_or_repeated_identifier`.
