# purser-5: A failed first sync was dropped

**Found by** the tester of the fixes of rights, with the cause, and with two leads that tests then bore out.

**How it showed.** With the nodes paused for 12 s, `withdrawApprover` returned as usual and voided a saved sign-off. `approver remove` refuses in that case.

**Cause.** `Presence.trySync` dropped its result and every refusal.

**Fix.** Each call does as its command does.

| If the first sync fails, or the device is set offline | Is |
| --- | --- |
| `withdrawApprover`, and the local API's withdrawal | Refused, unless the caller says `withoutSync()` or `?offline=true`. Nothing admits a voided sign-off. |
| `People.apply` | Refused likewise, if the roster removes a device |
| `remove`, `removeHostile` | Made, since removals are promised to work offline. They return false, and an admission restores what they hold. |

A device that knows no cluster goes ahead. In a sync listener or `readTogether` no sync can ever run, so there all of them refuse.

The second lead was that `remove` of two devices threw, and removed neither, if its sync brought another admin's removal of one. A device that was a member when the call began is now removed all the same, unless a new member has its name: a first try without that failed `AccessCommandsTest`. That mends `space remove` too.

**Tests.** In `SavedWorkTest`, `withNoSyncARemovalSaysSo…`, `aRemovalIsRefusedWhereNoSyncCanRun` and `aRemovalOfSeveralGoesOn…` failed without the fix.

**Cost.** Programs that withdraw or apply a roster at sea, or remove in a listener, must say `withoutSync()`. Those that call `remove` must be compiled again.
