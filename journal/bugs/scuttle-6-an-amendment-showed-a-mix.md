# scuttle-6: an amendment showed a mix unmarked

**Found** from a tester's lead. Two inspectors changed one figure of a signed report. `/sign-offs/ID/amendments` gave `Plate 89 mm.` with no word of the conflict, and so did the sheet *The signed version*.

**Cause.** Amendments compare bare values.

**Fix.** The route lists the present conflicts' pointers as `disputed`, as a past version does, and the sheet marks those lines. `doc review` already counts the conflicts, and the library's `amendments` says that it leaves them out.

**Tests.** `HistoryPageTest.anAmendmentSaysThatItMayBeAMix` failed without the fix.

**Cost.** Two listings of conflicts for each request.
