# A `Space` kept its old name

**Found** as a lead, not by its fixer.

**How it showed.** A thief's space gave up its name to an honest one. A handle from before still had the plain name, so `device.space(handle.name())` was the other space.

**Cause.** The handle copied the name when it was made.

**Fix.** `Spaces` keeps the names that handles watch up to date. Reading the store instead would have made `name()` wait for the lock, and fail after `close`.

**Test.** `SpaceNameTest` failed without the fix.

**Cost.** One name in memory for each space that was opened.
