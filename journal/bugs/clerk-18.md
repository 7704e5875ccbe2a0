# Checking an unfinished table took a minute

**Found** by a tester, with the script `clerk-18-checking-an-unfinished-table-takes-minutes.py`.

**How it showed.** By the tester's figures, 20,000 rows that each failed an `anyOf` took 54 s of CPU, against 6 s with a simple rule.

**Cause.** For each failed alternative, all errors were scanned.

**Fix.** They are grouped by place, and each error looks only at the places above it.

**Test.** The script, which compares the two rules' CPU time: both now take 6 s. No test in the repository times it.

**Cost.** None.
