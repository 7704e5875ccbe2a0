# The list hid the unsent work of a tablet that stayed online

**Found** by a tester, in the browser, with no script.

**How it showed.** A tablet on a slow uplink was given 14 photos. Ten minutes later *Devices* still said "Synced".

**Cause.** An online tablet sends edits by a partial sync, which left no status however long it ran.

**Fix.** It leaves one every 30 s, as a long whole sync does. That alone took 80 s at 160 kbit/s, since the status waited behind a megabyte of photo. So an online tablet also leaves one before it sends over 256 KiB of files.

**Test.** `FleetStatusStoriesTest.aTabletThatStaysOnlineTellsOfWorkThatItIsSlowToSend` failed without the fix.

**Cost.** About 300 bytes every 30 s while the count of unsent work changes.
