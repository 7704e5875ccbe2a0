# porthole-4

Status: open. `known-bugs/run porthole-4` shows it.

**Found** by the tester of the app's fixes. A request that is cut inside a length with leading zeros runs without its body.

**Cause.** `Routes.dispatch` trusts a length of 0 on a connection that has ended.
