# cleat-7: A past version showed a mix unmarked

**Found** from a tester's lead. Two inspectors changed `Plate 7 mm.` to 8 and to 9. `doc get --at` and the local API gave `Plate 98 mm.` for the merged version, with no word of its conflict.

**Cause.** Conflicts were listed only for the present version.

**Fix.** A `Version` names its `disputed` places. The local API passes them on, and the command warns. `readAt` stays as bare as `read`, and `versionAt` gives both.

**Test.** `OwnPastTest.aPastVersionNamesThePlacesThatWereDisputedThen` compares each version of a random history with the conflicts that its device listed at the time.

**Cost.** Each past version that is read this way costs a listing of its conflicts.
