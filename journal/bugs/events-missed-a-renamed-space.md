# The event stream missed that a space was renamed

**Found** by CI: `LocalApiTest.eventsFollowASpaceThatGivesUpItsName` failed once `Space.name()` followed renames.

**Cause.** `EventStreams` relied on the stale name of an earlier handle to notice the change.

**Fix.** Each follower keeps the name under which it listens. It costs nothing.
