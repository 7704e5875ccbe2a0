# checks-1: up to date with a founding record that is not saved

Status: fixed, by the fix of [sweep-1](sweep-1-up-to-date-with-unconfirmed-work.md).

Found by the simulation at seed 100000328, while its checks were being [made stricter](../stricter-checks.md). A tablet had stored a space's founding record but not yet its own grant, and the host was rolled back to before both.
The tablet was up to date, and did not call that one record saved. The seed then passed at 6d57f593, and nobody knew whether the bug had gone or the dice had moved.

**Cause.** It is sweep-1's. The tablet's notice named a grant that it lacked, so it asked about the space, and was turned away. The space counted neither as read nor as left, so nothing confirmed what the tablet held of it.

**Fix.** A space that turns the device away counts as left (4193004b, two minutes before 6d57f593). Any enrolled device may upload access records, so the sync puts the founding record back, and it is saved.
I had expected to need a new rule. The scripted story passed at once.

The story showed a second case. A download may also have brought another device's edits before the grant. The servers take those only from a member, so the tablet is not up to date, and says that the work
was refused, until a device that has the grant syncs. That is the safe answer, since it may hold the only copy.

**Test.** `LostGrantStoriesTest` has both cases, with a host that lost the founding record and one that kept it. I saw all four fail with that fix taken out, with the seed's message.
