# office-23: an export of a space that was never downloaded exited with 0

Status: fixed.

The tester of office work found it. A new device ran `sync --access-only`, fetched one document of five, and exported the space:
"Exported 1 document", exit 0. Queries gave no warning either.

## The cause and the fix

A space was *behind* only after it had been unfollowed. Now it is behind from when its founding record arrives from elsewhere, so a
first sync that breaks off is covered too. That ends with any of these:

- a round that reads all that a quorum lists. This used to wait for the whole sync to complete. It is now decided for each
  space, and before an administrator's sync closes demotions, which a space that is behind puts off;
- a whole pull from a shipmate that is not behind itself, which it says in a new field of `Share`;
- a file that has the space from its founding on. A device that is behind marks its `Put`s as partial, and exits with 1 if it was
  asked for the whole space.

Without the last two, a tablet that joins at sea would have been warned, and refused imports, until it reached port. Neither ends
the state for a space that was unfollowed: the device may have known more than the shipmate does.

## What it cost, and what is left

A device that has only a space's keys can no longer remove or demote there before a whole sync. That was already so after
unfollowing, and for the same reason. A space that an earlier release took only in part has no such mark, and gives no
warning before its first whole sync.

## Tests

The first three of `BehindStoriesTest`, which fail at f9c3d0b0.
