# A UUID among shorter pseudonyms refused a statistic

**Found by** a tester, who encrypted 3,360 random tables without a summary row: 12 to 600 records, 7 kinds of values and 12 kinds of other columns. Of the 280 that mixed codes of 16 hexadecimal digits with a fifth of UUIDs, 276 were refused.

**Cause.** Since [pseudonyms count as identifiers](subtotals-in-any-order.md#negative-values-unread-columns-and-pseudonyms), any cell of twice their size counted as the concatenation that pandas computes as their sum.

**Fix.** A cell with a hyphen is no concatenation of codes that have none.

**Rejected.** Requiring that the cell starts with a known identifier. The check keeps only 4,096 hashes, and none of a row without numbers, so a real subtotal could pass.

**What remains.** These are refusals, which `--no-summary-rows` overrides. Digests of two lengths, such as MD5 and SHA-256, still look like concatenations. A random code without any digit looks like a word: that refused 6 of 280 tables
with codes of 8 letters and digits, and 24 of 280 with codes of 9 or 10. Hexadecimal codes without leading zeros gave 2 refusals, and the other eight kinds none.

**Test.** `test_uuids_among_shorter_pseudonyms_are_no_concatenations`, which failed without the fix.
