# tape-1: after an erasure request, a tablet on 0.3.0 heard of no removal

**Found** by the tester of upgrades. The tablet went on to hand new work to the removed device.

**Cause.** Each record named all the admins' newest records, so everything after a request needed it, and 0.3.0 cannot store one. Erasures and proofs were suspected too, but they are never heads.

**Fix.** Only a request follows a request (`SpaceAccess.parentsFor`). That alone would have made every request lapse when its author was removed or demoted, since a removal keeps only what it follows. So a note before the removal names those that it had seen (`KeptRequests`).
Having the remover request them again was rejected: a withdrawal made meanwhile would not have reached the copy.

Records that 0.4.0 signed after a request cannot be changed, and later ones must follow them. In such a space a tablet on 0.3.0 hears nothing until it is upgraded, as it is told to be.

**Tests.** `ErasureRequestsTest`. The first failed before, and the second guards what a removal keeps.

**Cost.** One more note when an admin with open requests is removed.
