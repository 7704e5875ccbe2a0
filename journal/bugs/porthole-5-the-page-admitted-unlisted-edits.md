# porthole-5: the page admitted a verdict that nobody was shown

**Found** by the tester of the fix for hawser-5. Restoring one held report changed another, which was never named.

**Cause.** The page always sent `other_documents`, so it never got the refusal's list.

**Fix.** It asks without that first. A sheet shows the list, since a browser's own question cuts long text short.

**Test.** `ConflictsPageTest.restoringListsOtherReportsFirst` failed without the fix.

**Cost.** One more tap when other edits return too. With the app down, the page says that the edits may still be held, and does not try again by itself.
