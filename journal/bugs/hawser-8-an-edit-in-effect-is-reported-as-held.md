# hawser-8: an edit in effect was reported as held

Status: fixed. What was left below went with [one rule](status-from-what-the-document-shows.md).

**Found** by the tester of recent fixes. A restored tablet sealed a saved increment again, and was removed. The count showed it, but `doc get` and `space held --show` called it held.

**Cause.** Merging holds a change only if every copy is held (index-7). The reports took every change of a held bundle.

**Fix.** `SealedTwice` finds the changes that another bundle gives effect. Warnings, `held`, `inspect`, `status`, a document's status and the list of documents with held edits leave them out.

**Cost.** For the first of each run of held bundles, a report reads the bundles of one document. Both copies start with the same change, so that one will do.

**Left.** A bundle that follows a held one is not examined, since every `status` would then read a history for each held bundle. Its copies are still reported if the restored tablet
got its own later, held bundles back before it sealed, or if an admin admits one copy and not the bundle before it. Admitting them changes nothing.
One read for each document would do, but a removed tablet may have thousands, and `status` keeps nothing between runs.

**Test.** `OwnPastTest.aHeldCopyOfAnEditInEffectIsNotReportedAsHeld` failed before.
