# keel-6: with 64 administrators, no new space could be saved

**Found** by a tester of the core. Every sync of the founder failed with "this device is not a member of the space".

**Cause.** With the recovery key, the founding record has 65 wraps, and so sheets. A replica took those only from a member, and the record that makes one only after them.

**Fix.** The first rule of [keel-8](keel-8.md).

**Test.** `KeySheetStoriesTest.aSpaceCanBeFoundedWithOverSixtyFourAdministrators`, which failed before.
