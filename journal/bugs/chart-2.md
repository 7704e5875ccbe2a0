# chart-2: a second move said "Moved", and stayed

- **Found by** a tester, with `chart-2-a-second-move-says-moved-and-stays.py`.
- **How it showed.** A deputy's device that had missed the move from A to B moved to C. It said "Moved", and then synced with B.
- **Cause.** The notice was numbered by the device's own list, before it had read the new cluster's. Nothing checked where the device ended up.
- **Fix.** A gateway sends its notices with a map that is asked for, so the trial of the new cluster brings them before anything is signed. `Hosting.moveTo` throws unless the device ends pinned there. That covers a new cluster of 0.6.0 too, where repeating the command then works. `org seeds` syncs first.
- **Test.** `LeftHostTest.aDeviceThatMissedTheLastMoveSignsAboveIt`.
- **Cost.** A requested map is longer by the notices.
