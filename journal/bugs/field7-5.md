# field7-5: an audit waited a day for a dead mirror

- **Found by** a tester, with `field7-5-an-audit-waits-a-day-for-a-mirror-that-is-dead.py`.
- **How it showed.** `mirror audit` printed nothing, once another process had the dead mirror's id.
- **Cause.** Any live process with the id in `pid` passed for the mirror.
- **Fix.** The mirror runs if its lock is held and `pid` exists. Whoever takes the lock deletes that file first. It is the lock that 0.6.0 holds too.
- **Test.** `MirrorFilesTest.aProcessWithADeadMirrorsIdDoesNotPassForIt`.
- **Cost.** A start waits up to a second for the lock, since a command may be probing it.
