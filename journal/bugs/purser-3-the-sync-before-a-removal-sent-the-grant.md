# purser-3: The sync before a removal sent the grant

**Found by** the tester of the fixes of rights, with the cause.

**How it showed.** A program added the wrong device, removed it, and synced. That device read the whole space in between. The library of 0.4.0 did not allow that.

**Cause.** The fix of [ledger-14](ledger-14-unsafe-defaults-in-the-local-api.md) syncs before a removal, and that sync uploaded the grant. `space remove` had always done so.

**Fix.** While any grant to another device waits to be sent, that sync only downloads. It vouches for nothing, like a sync that was cut short. `Device.syncBeforeRemoval` has the rule, for the library and for `space remove`.

| Not taken | Why |
| --- | --- |
| Sync again after the removal | A device that is online reads in between. |
| Skip the sync if the target's grant is unsent | Removing a colleague first would still send it, and removing both would hold the colleague's saved work. |
| The same for `org revoke` and the other commands that sync first | They do as in 0.4.0. A revocation's first sync also saves the work that the revoker carries for its target. |

**Test.** `SavedWorkTest.aRemovalKeepsAckedEditsWithoutUploadingAGrantThatIsYetToBeUndone` failed without the fix.

**Cost.** In that case the device's own work waits for the next sync. If its own grant has yet to reach the cluster too, it cannot read that space, and the sync fails after its 10 s.
A background sync sends a grant at once, as it always did.
