# ledger7-2: two copied folders say "up to date" without a saved edit

Status: fixed.

**Found** by a tester, with `ledger7-2-two-copied-folders-say-up-to-date-without-a-saved-edit.py`. Two replicas that alone had acked an edit are put back from copies of their files.

**Cause.** That of [ledger7-11](ledger7-11.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
