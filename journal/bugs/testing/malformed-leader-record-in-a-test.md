# A test's placeholder for the leader record stopped the metadata nodes

**Found by** a full CI run under heavy load.

**How it showed.** `ShardSessionTest.DuplicateOfATransactionIsNotApplied` got "Connection refused" after the members had
logged `member_damaged`.

**Cause.** The test wrote "1" and "2" as leader records. It passed only if it ended before the members' next check of
their databases, which rightly rejects those bytes.

**Fix.** It writes valid records with the checksums of its values. Its assertions are the same.

**Cost.** None.

**Test.** That test.
