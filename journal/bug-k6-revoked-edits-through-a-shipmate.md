# A revoked tablet's edits got in through a shipmate who had not heard

Status: fixed, for edits on devices that have heard. The thief's late grants and removals still count until an admin syncs.

The threat model had listed this, and the tester of access showed it: an informed reader was up to date, and showed the forged
value until an admin of the space synced.

**Cause.** Only a removal held anything, and only an admin could record one.

| Option | Verdict |
| --- | --- |
| Let replicas refuse the thief's bundles | Argued only. The shipmate's own later work needs them. |
| Let any member record the removal | Argued only. A hostile reader could then hold a lost tablet's saved work for everyone. |
| Each member holds them by itself, until the removal comes | Built, as `LateBundles` |

A member asks the replicas the question that only admins asked before. That does nothing at sea, so it also holds any bundle that arrives after
it has heard, until the replicas have dated it. An honest tablet's saved edit looks the same there. But only what was never shown here
waits, and it is reported as held.

Roles still depend on the records alone. What is held no longer does, for this interval: two members differ until both have synced.

**Cost.** One question to each replica from each member, for each revoked writer that no admin has removed yet. At sea, saved work of the lost
tablet that a shipmate brings stays held until port. Cached documents of the space are merged again when the answer changes anything. If a log is put back in order
while some of that device's bundles are undated, all of them wait for the next answer.

**What remains.** A member that got the edit before the news shows it until its next sync. Edits that reach the cluster before the revocation are the member's own.

**Tests.** `LateWorkTest`, and `RevocationRecoveryTest.aLateEditIsHeldByMembers…`.
