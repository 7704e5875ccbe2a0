# salvor-6: everything was saved, but for a photo that a salvage kept

Status: fixed.

**Found** by a tester, with `salvor-6-everything-is-saved-but-a-photo-that-a-salvage-kept.py`. A tablet lost its keys, was enrolled again, and said "Everything on it is saved" with a photo that only it had.

**Cause.** Kept files have two kinds of row. Counts and syncs saw one, and only another salvage saw the other.

**Fix.** `WaitingFiles` counts both, and each complete sync attaches both. The second kind stays, since earlier releases wrote it, and a second salvage can attach it at sea.

**Test.** `SalvageTest.aFileOutlivesTheDevicesKeys`. It costs nothing.
