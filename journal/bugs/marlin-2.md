# marlin-2

Status: open. `known-bugs/run marlin-2` shows it.

**Found** by the tester of the merge's fixes. A folder that was moved under 0.4.0 and upgraded at sea refuses an edit with an `id` until it syncs.

**Cause.** The fix of signal-10: `DeviceHome.isCopyOfEarlierRelease` ignores syncs since the copy.
