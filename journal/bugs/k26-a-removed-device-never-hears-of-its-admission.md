# K26: a removed tablet never heard that its work was admitted

Status: fixed. Dismissing held work is not built: it is a new kind of decision, and "held" is a true answer.

**Found** while saved work was audited. A removed tablet hands in an edit, which is admitted. It went on calling that edit held, and showed the report without it, though it was up to date.

**Cause.** A former member stops following the space, and may read only the records that prove its removal.

**Fix.** It may also read each standing admission of one of its own bundles, with the records before that (`FormerMember`). A device whose work nobody admitted learns nothing new.
That alone changed nothing, since the device never asked again. So the admitting device also puts a notice in its inbox, as for a removal that has failed (`Recalls`). Admissions by earlier releases sent none.

**Cost.** Such a device learns who was granted or removed up to the admission, as the host does. It gets no sheet of keys, and no name that is sealed under a later epoch opens for it. Answering a former member reads the admitted bundles' headers.

**The other half.** A document with a thief's held edit says "held" for as long as the edit is held. That is so, and nothing is lost or shown wrongly. Silencing it needs a record, a command and an API of its own, so it is a feature to build, not a fault.

**Test.** `SavedWorkTest.aRemovedDeviceHearsOfTheAdmissionOfItsOwnWorkOnly`, seen to fail without the fix.
