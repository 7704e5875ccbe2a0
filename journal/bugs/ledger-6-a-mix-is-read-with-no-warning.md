# ledger-6: a text that nobody wrote was read with no warning

**Found** by the tester of the project's record; the find is not ours. Two inspectors correct `3/4` to `1/4` and to `3/8`. `doc get` and the manual's SQL copy gave `1/8`, with no word of the conflict.

**Cause.** `doc get` printed only the document's warnings, and the example dropped the feed's flag.

**Fix.** `doc get` warns on standard error, also where it cannot tell. The example has a column `has_conflicts`.

**Test.** `DocCommandTest` demands the warning while a conflict stands.

**Cost.** `doc get` lists conflicts, which can read the history.
