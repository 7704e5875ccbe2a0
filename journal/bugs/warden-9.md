# No device lacked an erasure, while a member showed the report

**Found** by a tester, with the script `warden-9-no-device-lacks-an-erasure-while-a-member-shows-the-report.py`.

**How it showed.** A tablet was added to a ship after its last sync, and got the space from a shipmate. `device list --only lacks-erasure` was empty.

**Cause.** Only the spaces that a status names were compared.

**Fix.** A device that was ever granted a space with erasures, and whose status lacks that space, may lack them. One that has erased the space names the last removal that it had there, and is cleared only if that follows all its grants. Naming the space would also have cleared one that was added again since.

**Test.** `FleetStatusStoriesTest.aMemberWhoseStatusLacksTheSpaceMayLackItsErasuresUnlessItHasErasedIt` failed without the fix.

**Cost.** A status grows by a byte, and four for each erased space, up to 128; 0.6.0 passes over them. A tablet on 0.6.0 that has erased such a space is listed until it is upgraded. The list loads the access records of every space with erasures.
