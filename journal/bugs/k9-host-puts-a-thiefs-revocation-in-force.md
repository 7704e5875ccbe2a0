# The host could put a thief's revocations in force

Status: fixed, on devices that had heard of the theft.

The threat model had listed this, and a script showed it. A revoked administrator's tablet revokes a member, and the host stores that without the mark "late". The real administrator then dropped the member.

**Cause.** The mark is the cluster's word, and devices took it whatever they knew.

| Option | Verdict |
| --- | --- |
| Receipts from a majority of nodes | Argued only. The host runs them all. |
| The revoker signs which of the thief's entries it had | Argued only. With the host's help the thief could sign the same, and so undo its revoker's earlier revocations. |
| Each device remembers what it knew first | Built |

Once the cluster has shown a device a whole list in which an issuer is shut out, any further entry of that issuer is late there. The device keeps the entry's mark as it came, so that its list still matches the cluster's.
An honest entry that was still on its way between nodes is treated the same. It then withholds keys, and the administrators are asked to decide.

A device that gets both entries at once cannot know their order, and one that the host turns away cannot be served by others. A host can also drop a revocation that it has acked, but any device that has it brings it back. No
design keeps a host from refusing service.

**Cost.** One small row for each entry until the next sync. Devices can differ on such an entry until the recovery key annuls it.

**Test.** `LateWorkStoriesTest.aThiefsRevocationThatTheHostPassesOffAsTimely…`. I saw it fail without the fix.

## Why the rest has no fix

A device that has not heard of the theft gets all its news from the host. If the host shows it only the thief's entry, it sees just what it would if a standing administrator had revoked that member, and must obey.
So a rule for two entries that come together takes nothing from the host. It would only cost the honest case, in which an administrator's saved revocation crosses her own. `known-bugs/run K9` shows it.
