# latch-2: an admin on 0.2.0 is told that it was removed

Status: closed, since 0.2.0 no longer [runs beside this one](../one-earlier-release.md). It is what remains of [wards-1](wards-1-an-old-tablet-takes-its-role-back-for-a-removal.md), and came with the fix of [seals-7](seals-7-giving-a-role-back-lets-its-held-edits.md), which stays, since held edits that take effect are worse.

The tester of the last access fixes showed it, in 3 of 3 runs. An admin's role is lowered and given back at sea, and another admin brings that to port. The old tablet says that it was removed, names `space erase`, and refuses edits. Nothing is lost unless it is erased.

**Cause.** 0.2.0 takes the closing of a demotion for a removal unless a new grant follows. Only the admin who gave an admin's role grants it again, or a thief could get an honest grant for an accomplice.

**To try.** Have the other admin put the closing off until that can be done safely.

**Script.** It left `known-bugs/` when the bug was closed.
