# bursar-1, 2, 3 and 5: A removal after a sync that only downloaded

**Found by** the tester of the purser fixes, with the causes. No release had them.

**How they showed.** Each took an online removal or withdrawal while some grant waited to be sent, be it the device's own or a shipmate's.

| Bug | Case | Outcome |
| --- | --- | --- |
| bursar-5 | A shipmate brought a revoked admin's late grant, and that admin was then removed | The grant stood for good. |
| bursar-1 | A revoked device was removed, or withdrawn as an approver | Its saved report was held, or its sign-off void, with no warning. |
| bursar-2 | An admin confirmed a removal that had failed | Saved work was held, with no warning. |
| bursar-3 | The remover's own grant had come at sea | Its first sync always failed, so it held saved work, and could withdraw no approver in any space. |

**Cause.** The fix of [purser-3](purser-3-the-sync-before-a-removal-sent-the-grant.md) made that first sync only download. Such a sync dates and settles no open case, yet it reported success.
So the removal accepted undated records, and left out undated bundles. In bursar-3 the cluster turned the device away, since its grant never went up.

**Fix.** That fix is taken out, with `Device.syncBeforeRemoval`. The sync before a removal is a whole one again.

**Tests.** In `SavedWorkTest`, `aRemovalEndsARevokedAdministratorsLateGrant…` (bursar-5) and `aRemovalKeepsARevokedDevicesAckedEdit…` (bursar-1) failed before. The other two were checked by their scripts alone.

**Cost.** purser-3 is open again.
