# bursar-6: An offline removal accepts a revoked admin's late grant

Status: [fixed](removals-at-the-wrong-moment.md). 0.4.0 and 0.5.0 have it.

**Found by** the tester of the purser fixes, as a lead.

**How it shows.** With no link, head office revokes a mate. The mate's tablet then makes a reader an admin, and a shipmate brings that grant over. Head office runs `space remove --offline` on the mate.
After all have synced, the reader is still an admin. If the removal is left to the next sync, the grant ends.

**Cause.** `Membership.removeDevices` overrules only the records that an earlier removal undercuts. It accepts those that the replicas have yet to date.
Overruling them all would also end the grants that were saved in time.
