# muster-16: a removal left half an import

**Found** by the tester of people and sign-off. A removal kept the first bundles of an import and held the rest. Once a shipmate's edit followed it, everyone showed 2,370 of 4,000 rows.

**Cause.** Bundles are held, but an import spans several. A piece was merged once anything in effect followed it, even through a held end.

**Fix.** A piece counts only with its end. `StrandedPieces` is that rule, for the present value, past versions, the history, conflicts, previews and exports. No snapshot is published of such a document, since its replay cannot look ahead.
Having the removal hold the first bundles too was rejected, since they also have other saved edits.
`space admit` could make the opposite half, an end without its start, and now refuses that (`LargeImportTest.itsEndIsNotAdmittedWithoutItsStart`).

**Test.** `LargeImportTest.withItsEndHeldNoneOfItShowsAnywhere` failed before.

**Cost.** In a space with removals, reading a document's past takes one more pass over its bundles, and two if it has held ones.
