# signal-7: events named the wrong space

**Found** by the tester of the local API. After `deneb` had given its name to a namesake, an open stream still told its deletions as `deneb`'s.

**Cause.** The stream kept a `Space`, whose name is fixed when the handle is made.

**Fix.** It checks the names before it writes events. A renamed space is listed again under its new name, and the space that takes over a name starts with `restarted`.

**Test.** `LocalApiTest.eventsFollowASpaceThatGivesUpItsName`.

**Cost.** A stream lists the spaces each time that it wakes.
