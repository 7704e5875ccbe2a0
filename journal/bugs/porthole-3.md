# porthole-3

Status: open. `known-bugs/run porthole-3` shows it.

**Found** by the tester of the app's fixes. An import refuses the key `15.1.20` beside `15.20`.

**Cause.** The fix of pennant-3: `DateSpellings.monthsBegunBy` takes months above 12.
