# bailiff-1, bailiff-2: a tablet that had once left a ship missed what was decided about it

Status: fixed.

**Found** by the tester of [keel-3](keel-3.md) and [keel-7](keel-7.md). Both bugs were still there for a tablet that had once been removed or demoted, and added again. It was "up to date" without its space, or called held work saved.

**Cause.** Those fixes asked whether any removal of the device takes effect. An old one does, for ever. Their tests used only first-time members.

**Fix.** A removal counts only if no grant follows it.

**Test.** `FormerMemberStoriesTest` runs both stories with such a past too. I wrote those cases with the fix, and did not see them fail. The tester's scripts failed before, and hold.
