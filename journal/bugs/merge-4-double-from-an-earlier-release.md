# merge-4: a row that two devices of an earlier release brought back stayed doubled

Status: fixed. Both copies are now a conflict.

**Found** while K31 was fixed: choices of 0.2.0 have no mark, so nothing paired them.

**Fix.** Such a choice has a shape: it removes one item, inserts one in the same list, and does nothing else. The new item remembers which it replaced (`Origin`). Two that show, replaced the same one, and have one `id` or most members
in common are each a conflict: keep, or remove. Keeping one keeps both. The same now holds for two saves that each replaced a row with a like one.

**Why not merge them, as marked twins are.** People have lived with these doubles, and may have made two findings of them. A correction would fold one's edits over the other's in silence.

**Dropped on paper.** Noting the shape in `Crossings`, as for marked choices: an application that replaces its one row 100,000 times would keep an entry for each. Noting it only when the item was already gone depends on the order of arrival.

**What no reader can mend.** Two old choices of a whole list are byte for byte two people who each set that list, whose rows must all stay.

**Test.** `TwinsTest.copiesFromChoicesWithoutAMarkAreAConflict`, seen to fail first.
