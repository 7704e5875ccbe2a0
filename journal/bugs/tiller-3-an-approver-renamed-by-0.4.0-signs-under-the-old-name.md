# tiller-3: an approver whom 0.4.0 renamed signed under the old name

**Found** by the tester of upgrades. `doc review` had the new name, and the issued file the old one.

**Cause.** The name rests on the appointment. Only 0.5.0's `people rename` renewed that (muster-13).

**Fix.** An admin that has just read a space from the cluster repeats its own appointments in their approvers' present names: `Approvals.renewNames`. It waits while it lacks a key, since it
could then miss a withdrawal, and while a revoked member is still in the space. Until then a device refuses to sign under an appointment that names another person.

**Rejected.** Letting any admin renew: a sync would then uphold the appointments of a thief whom nobody has reported yet.

**Cost.** Such an approver cannot sign until the admin who appointed them has synced that space in full, or any admin has run `approver add` again. At sea that lasts until the next sync or file.

**Tests.** `SignOffTest.aNameThatAnEarlierReleaseCorrectedIsSignedWithOnceTheAdminHasSynced` failed before. `aSyncRenewsNoAppointmentThatIsWithdrawnOrAnothers` guards the limits.
