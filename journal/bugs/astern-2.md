# astern-2: an upgraded mirror rebuilt a thief's late edit into force

- **Found by** a tester, with `astern-2-an-upgraded-mirror-rebuilds-a-thiefs-late-edit-into-force.py`. The fix of [field7-12](field7-12.md) had caused it.
- **How it showed.** A damaged mirror of 0.6.0 was upgraded, rebuilt beside a sound host, and was current. A cluster founded from it showed the late edit.
- **Cause.** The folder had no `revocations`, so the salvage marked nothing, and the mirror never asked for the dates.
- **Fix.** Such a salvage leaves a row that says so. Until the mirror is current, each revocation that comes gets the rule of [astern-1](astern-1.md). While it has no list, it writes no `revocations`, and founding is refused.
- **Test.** `MirrorStoriesTest.oneThatHasLostItsListTooGetsBothAgain`. Without the rule the late edit was not held.
- **Cost.** One row. A damaged store with neither a list nor a host founds nothing, as on 0.6.0. A revocation that the host has lost too, and that comes only once the mirror is current, gets no marks.
