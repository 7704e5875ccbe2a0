# A revoked tablet's edits got in through a shipmate who had not heard

Status: partly fixed. On a member that has heard, neither the thief's edits nor its records change what is shown. A late removal still puts its target out, which [has no fix](k10-backdated-removals-for-ever.md).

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

Roles still depend on the records alone. What is held then did not, which [was later fixed](checks-2-members-differ-during-a-demotion.md).

**Cost.** One question to each replica from each member, for each revoked writer that no admin has removed yet. At sea, saved work of the lost
tablet that a shipmate brings stays held until port. Cached documents of the space are merged again when the answer changes anything. If a log is put back in order
while some of that device's bundles are undated, all of them wait for the next answer.

**What remained.** A member that got the edit before the news shows it until its next sync. Edits that reach the cluster before the revocation are the member's own.

**Tests.** `LateWorkTest`, and `RevocationRecoveryTest.aLateEditIsHeldByMembers…`.

## The thief's records

A late removal that keeps nothing hid its target's saved work on every member, and a late admission gave the thief's own held edits effect. A member now works out what it holds from the
rights that would be left without the late records (`OpenCases`). Who is a member still follows from all the records.

The target stays out until an admin adds it again. Her removal at sea of a stolen tablet, carried ashore by a shipmate after her own tablet was lost, is the very same records, and there the target
must stay out. I thought of letting a suspended device go on editing, which would satisfy this bug's script. It would still get no key and no sync, so I did not call that a fix.

**Tests.** `LateWorkStoriesTest.aRevokedAdminsLateRecordsDoNotHideSavedWork`, which I saw fail without the fix, and `LateWorkTest.aRevokedAdminCannotAdmitItsOwnLateWork`.

A flag on `org revoke` like [K10's](k10-backdated-removals-for-ever.md#the-removers-word) was argued, and not built. Its mark lies in a removal, and in this bug's script the revoker is no admin of the space, so there is none yet.
