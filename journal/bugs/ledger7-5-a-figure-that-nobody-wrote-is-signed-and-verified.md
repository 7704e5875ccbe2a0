# ledger7-5: a figure that nobody wrote is signed and verified

Status: fixed at every format level.

**Found** by a tester, with `ledger7-5-a-figure-that-nobody-wrote-is-signed-and-verified.py`. It is what was left of [strake-5](strake-5-a-hold-mixes-a-text-unmarked.md). At level 0.5, Cy corrects 12 to 92, Bo corrects that to 15, and Cy's edit is held. "Plate 1152 mm." had no conflict, and was signed, issued and verified.

**Cause.** The level switched off the search for such mixes, and not only their listing. Beside an earlier release no new conflict may be listed, but nothing forbade a refusal. A sign-off also ended the search, so a mix that was signed at 0.5 could be issued at any level.

**Fix.** `HeldMixes`, `StraySentences` and the remnant of an admitted removal are sought at every level. `ConflictFinder.reportsMix` alone decides which are listed, as before. `Document.mixes` names them all, and where no conflict does:

- `problems()` names the field.
- Signing is refused. So is issuing a signed version that has one, whoever signed it.
- Rows have `hasConflicts`, and versions and exports `disputed`. So CSV refuses, as does starting a report from that one.

Values, conflicts and the sign-off's state stay those of 0.6.0. Writing the field anew ends it.

**Elsewhere.** A sign-off by 0.6.0 over such a text was the other way in. It stays `signed`, and cannot be issued.

**Tests.** `FormatLevelStoriesTest.beforeThenItIsAProblemThatStopsASignOff`, and in `HeldMixesTest` 1,000 random stories at level 0.5, where each sentence must be somebody's or lie in a named field.
`aSentenceThatAHoldHasMixedIsInDisputeFromThenOn` demanded that the row was unmarked at 0.5. It now demands the mark, and still no conflict.

**The script's verdict** was changed in a copy: it took only a conflict for a mark. It now also takes a problem that names the field, if signing and CSV are refused, and it checks that 0.6.0's sign-off of the mix is not issued.

**Cost.** A document with held or admitted work is examined twice for each row of a query, and at level 0.5 it now pays for the search that 0.6 did. Others pay nothing. At level 0.5, the rows of a space with removals are worked out once more after the upgrade.
The search can name a sentence needlessly in a long history. That now stops an earlier sign-off from being issued, until the field is written and signed again.
