# A device that was enrolled again took its cut credential back

Status: fixed.

The tester of access had a tablet promoted by an administrator whose revocation then cut that. Enrolled again, the tablet
synced once and was turned away again, and `org promote` never worked for it.

**Cause.** The note with the cut appointment still stood. The tablet adopted it whenever it read the directory anew, and
`promote` issued none while the entry had one.

**Fix.** The directory drops an appointment that the list cuts, as part of [following the list](access-4-two-authorities.md).
The revoked administrator's removal from the directory also overrules its grants to devices that have no other appointment.

**Cost.** None measured.

**Test.** `DirectoryTest.aCutAppointmentIsNeitherTakenBackNorInTheWayOfANewOne`.

**The tester's script was replaced.** It first demands that the tablet is shut out. Since [rights-9](rights-9-cut-promotion-shuts-out-a-tablet.md), a tablet whose promotion is cut falls back on its enrolment, so the
script could no longer tell. The replacement demands that the tablet was an administrator and no longer is, and then all that the old one did. It and its control hold.
