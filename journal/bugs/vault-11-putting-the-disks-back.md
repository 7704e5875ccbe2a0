# vault-11: putting the disks back does not end the wait

Status: the advice is mended, and the wait stays.

**Found by** the tester of the operator's tools. Two nodes started once without their disks. The status said to put a newer disk back *instead of* confirming, and that changed nothing.

**Cause.** A node cannot tell its own store from an older copy of it. An id in the store would be in the copy too. The status and the manual now say that `backup confirm` must follow, and then loses nothing.
