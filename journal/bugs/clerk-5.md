# The copy did not say what a finding is of

**Found** by a tester, with the script `clerk-5-the-copy-does-not-say-what-a-finding-is-of.py`.

**How it showed.** Findings in two tanks were both headed "Coating", and those of two anchors "Anchors".

**Cause.** A finding's heading was the title of its parent alone.

**Fix.** If two findings of a form would share a heading, each is headed by its whole path, in a file of version 6. That choice is sealed with the copy. Drawing every copy so would have been simpler, but an old sign-off must give the same file again, and a customer's 0.6.0 could verify none.

**Test.** `CustomerCopyTest.findingsThatWouldShareAHeadingAreHeadedByTheirPaths` failed without the fix.

**Cost.** It needs level 0.7, and such a file needs 0.7.0 to verify. The example survey's headings are distinct, so its copies stay at version 5.
