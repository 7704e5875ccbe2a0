# wards-3: correcting a roster stalled the administrator

Status: fixed.

A tester of the fix of seals-7 found it, and the cause and the proposal are theirs. It was a regression in 62babee3. A roster made 1,000 writers readers, and the right one was run at once.
In their run, the next `sync --timeout 60` took 208 s and gave up, where it had taken 8 s before that commit.

**Cause.** `Membership.closeCarriedOver` worked out the doubts twice for each device. Each time it went through every case, and for each case through every record, in search of notes. It also read the whole space for each device.

**Fix.** The closings are worked out together, as those of ordinary demotions are, in one turn for each demotion that a device has. Removing many devices takes the same path. `SpaceAccess` finds notes by the two ids that they start with.

**Cost.** An entry in memory for each note. The tester's script now took 21 s and 31 s for that sync, and its control 15 s, on a busy machine. It records 1,000 removals, which it did not before 62babee3.

**Test.** `RoleGivenBackTest.closingManyDoesNotReadTheSpaceForEach` counts the bodies that are read. Without the fix I saw 4,396, against a limit of 870.
