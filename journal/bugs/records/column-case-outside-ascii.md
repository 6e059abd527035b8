# Column names ignored the case of ASCII letters only

**Found by** an independent test of the clients, as a lead.

**How it showed.** The header `Âge` was refused for the column `âge`.

**Cause.** Names were converted to lower case byte by byte.

**Fix.** utf8proc converts each letter. Full case folding was rejected, because it equates `Maße` with `Masse`.

**Cost.** None is known.

**Test.** `ColumnMatchingTest.IgnoresTheCaseOfEveryAlphabet`, which fails without the fix.
