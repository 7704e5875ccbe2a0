# field7-2: a stopped mirror passed for current once its clock was set right

- **Found by** a tester, with `field7-2-a-stopped-mirror-passes-for-current-once-its-clock-is-set-right.py`.
- **How it showed.** `mirror status` exited with 0, "-28,723 seconds ago".
- **Cause.** It tested only one side of now. A follower also kept a time from the future, so one live replica and one dead one counted as two.
- **Fix.** A mirror that sees its clock go back forgets all its times, and a stored time from the future counts as none. `mirror status` fails for such a time, and for a mirror that does not run, since the clock would otherwise catch up with the false time. The monotonic clock was no cure: it does not outlive the process, and stops while a machine sleeps.
- **Test.** `MirrorCurrencyTest.aNodeThatFellSilentWhileTheClockWasAheadIsNeverLevelAgain` and `aStoredTimeFromTheFutureCountsForNothing`.
- **Cost.** After a step back the lag is unknown for one round. `mirror status` exits with 75 at once when the mirror stops, and not a minute later.
- **The script** waits for the mirror by reading its status with the right clock while the mirror's is wrong. That now gives no time, so it ends as inconclusive. A copy reads it with the mirror's clock, and is otherwise the same.
