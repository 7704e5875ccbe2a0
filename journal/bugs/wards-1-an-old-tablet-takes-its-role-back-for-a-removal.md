# wards-1: a 0.2.0 tablet took its role back for a removal

Status: fixed.

A tester of the fix of seals-7 found it, and the cause and the proposal are theirs. It was a regression in 62babee3. A writer on 0.2.0 was made a reader, and a writer again before any sync.
His tablet then said that it had been removed, and refused every edit. `space add` did not help, since the admin listed him as a writer.

**Cause.** No grant followed the closing of a demotion that had been carried over. Earlier releases do not know what a removal closes, so to them it ended every grant before it.

**Fix.** After the closings, the admin grants the present role again. It reads the role only then, since a closing can overrule a late grant, and it repeats no grant that is in doubt.

**Where it differs from the proposal.** A new grant outlasts a later finding against the author of the old one. So a thief could lower and raise an accomplice, and have an honest admin vouch for him as an admin.
This was argued, and not tried. An admin's role is therefore granted again only by the admin who gave it. Any admin who closes the demotion repeats a lower role, as after an ordinary demotion.

**A slip.** At first that author never noticed another admin's closing, because the space's stored state said that nothing was due. The new test caught it.

**Cost.** One more grant. If another admin closes an admin's reversed demotion, earlier releases take that admin for removed until the one who gave the role has synced.
From reading: until they are upgraded, they also hold what the device wrote between getting its role back and the closing. It is saved, and this release shows it.

**Tests.** `RoleGivenBackTest.earlierReleasesSee…` and `anotherAdminWhoClosesIt…`, which I saw fail without the fix. The tester's script, with a real 0.2.0, failed before and passes now.
