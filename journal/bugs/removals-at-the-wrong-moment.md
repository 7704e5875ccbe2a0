# bursar-6 and purser-3: a removal ran at the wrong moment

Status: fixed. The trial patches are from a study that the project was given, not our own.

## Only a sync removes a revoked device (bursar-6)

A removal accepts the records that it has seen, and at sea nobody can date a revoked admin's.

| Option | Why not |
| --- | --- |
| Overrule all that is undated | It ends grants that were saved in time. |
| Do nothing, and report success, since the next sync removes the device | `--erase` and `--hostile` would be dropped in silence, and a revocation may yet prove void. |
| Refuse, as the trial does | Chosen, and for rosters too. The device is in no list of members by then, and gets no new keys. |

**Left.** An admin who has not heard of the revocation can still remove the device, and so accepts what it has seen, as any removal does.

## A device whose grant is unsent is removed before the sync (purser-3)

| Option | Result |
| --- | --- |
| A first sync that only downloads | [Four worse bugs](bursar-1-a-removal-after-a-download-only-sync.md). |
| The trial: skip the sync, and warn | Not run. A colleague in the same call would have its saved work held, and a grant that follows an earlier removal is not "first". |
| Remove that device, sync in full, and remove the others | Chosen. Its grant and removal go up together, and every other removal still follows a whole sync. |

The earlier objection was that an unacked grant may have reached its device, whose saved work would be held in silence. The sync now brings that work, and the call then returns false, and the command warns.
A device whose bundles are already here, or whose grant is a shipmate's, is removed after the sync as before.

My first form removed the newcomer and then refused a revoked device of the same list, saying that nothing had changed. All names are now checked first.

A tester found that this held a third device's saved work in silence, if the newcomer was an admin whose grant had gone by a shipmate, or if the remover had been restored (rudder-2). Both now remove after the sync.
So a device that is made an admin by mistake still reads the space.

**Cost.** A call with both kinds of device starts two keys.

**Left.** Any other sync sends the grant: in the background, or before `org revoke`, a roster or the removal of somebody else.
Both are limits. A device cannot know that its grant has reached nobody, so for an admin the choice is between her reading the space and a third device's saved work being held. `--offline` makes that choice.

## Tests

`RemovalOrderPropertyTest` crosses a newcomer who is online or was met at sea, a colleague with unseen work, a revoked mate's late grant, and a missing link. Without the second fix its seed 0 failed, without the first its seed 1, and 100 pass.

Two tests removed a revoked device at sea. `UpheldWorkTest` now has the end of a sync do it. `LateWorkStoriesTest.anotherMembersWord…` expects the refusal, and a new case checks the same of a removal by hand, which confirms a suspension.
