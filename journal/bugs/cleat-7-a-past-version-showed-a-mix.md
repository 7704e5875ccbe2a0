# cleat-7: A past version showed a mix unmarked

**Found** from a tester's lead. Two inspectors changed `Plate 7 mm.` to 8 and to 9. `doc get --at` and the local API gave `Plate 98 mm.` for the merged version, with no word of its conflict. So did the history sheet and `doc history --values`.

**Cause.** Conflicts were listed only for the present version.

**Fix.** A `Version` names its `disputed` places. The local API passes them on, the command warns, and the sheet marks its rows and versions. `historyWithDisputes` does the same for each change's values, for `--values` and the local API.
`readAt` and `historyWithValues` stay as bare as `read`.

**Status.** Since 0.6.0 the history uses the full listing: see [plumb-2](plumb-2-a-value-leaves-without-its-conflict.md).

**Not taken at first.** A full listing of conflicts for each change would read the history again each time. The values are marked where the state has a trace of a conflict, under the keys that the change touched (see scuttle-4).
That leaves out some conflicts between an overwrite and an edit, where what shows is one author's own text. It may mark a text that a sign-off had settled.

**Tests.** `OwnPastTest.aPastVersionNamesThePlacesThatWereDisputedThen` and `theHistoryMarksEveryMixAndOnlyWhatWasDisputedThen` compare a random history with what its devices showed at the time.
`HistoryPageTest.aVersionNamesItsDisputedPlaces` and `aRowSaysThatItsWordsMayBeAMix` cover the sheet, and `PortSyncTest` the command.

**Cost.** Each past version that is read this way costs a listing of its conflicts. On a busy machine, the values of 2,000 changes to a report with 22 open conflicts took 3.8 to 9.1 s with the marks, and 0.4 to 1.8 s without.
