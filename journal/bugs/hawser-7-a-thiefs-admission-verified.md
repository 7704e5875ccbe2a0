# hawser-7: a thief's admission made a false history verify

**Found** by the tester of the latest fixes. A revoked admin's tablet admitted a leaver's held verdict, and handed that to a writer at sea. The writer's export verified.
The tester suspected that a late removal could hide a true edit in the same way, and a test confirmed it.

**Cause.** `ExportTrust` judged only authors and their grants.

**Fix.** It also judges every record that needs an admin, and every Witness. One that rests on a revoked device must be upheld, or the exporter must have known that device to be out.
The public file upholds all of a revoked admin's records that count, so what it did in time spoils no history.

**Cost.** The public file has 32 bytes more for each such record. A thief's record fails all exports of that space from a device that took it, until that device syncs.

**Tests.** `UpheldWorkTest.aHistoryWithAThiefsAdmissionVerifiesOnlyFromAMemberWhoKnew` and `aThiefsRemovalHidesNoEditFromAHistory`. `whatALeaverAdmittedOrRemovedInTimeSpoilsNoHistory` guards against refusing too much.
