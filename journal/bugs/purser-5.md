# purser-5

Status: open. `known-bugs/run purser-5` shows it.

**Found** by the tester of the fixes of rights. A library removal or withdrawal whose first sync fails holds saved work in silence (the rest of ledger-14).

**Cause.** `Presence.trySync` drops its result.
