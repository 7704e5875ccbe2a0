# porthole-2

Status: open. `known-bugs/run porthole-2` shows it.

**Found** by the tester of the app's fixes. Some respelled times are imported, such as `01:05` for `1:5`.

**Cause.** `DateSpellings` knows no one-digit minutes, long hours or rounded seconds.
