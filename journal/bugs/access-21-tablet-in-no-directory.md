# After a reinstatement, a working tablet could not be revoked

Status: fixed.

The tester of access followed the manual's recovery from a thief who had revoked the founder. A tablet that the thief had not known of
synced and wrote again, but `device list` lacked it, and not even the recovery key could revoke it.

**Cause.** Reinstating annulled the list's entry, but the thief's removal in the directory still undercut the note that
enrolled the tablet. See [the shared cause](access-4-two-authorities.md).

**Fix.** No removal undoes a note that rests on a reinstated device. The report proposed overruling the removal when
reinstating, which would not have mended directories that are already in this state. They are now read anew at the first opening.

**Cost.** The directory's notes are read again whenever an administrator is revoked or reinstated.

**Test.** `DirectoryTest.reinstatingAnAdministratorListsItsDevicesAgain`.
