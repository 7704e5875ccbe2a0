# Two whole devices issued different files

Status: fixed.

**Found** by a tester, with `random-joining.py` and `gangway-6-a-former-newcomer-issues-another-file-than-the-office.py`.

**Cause.** `Seals.add` took a seal's depth from those that it had met so far. A newcomer's own bundles lie before the history in its log, for good.

**Fix.** Depths are worked out after the last change. They equal those of a log in causal order, so the office's files do not change. `StrandedPieces` needs only one author's changes in order, which every log has.

**Test.** `HoldingStoriesTest.signOffsAreInOneOrderWhateverThatOfTheLog`, which failed without the fix. The simulation's comparison of sign-offs no longer sorts them.

**Cost.** None measurable. A former newcomer now issues the office's file, and not the one that it issued before.
