# `org revoke NAME --erase --force` wiped the replacement

Status: fixed.

The tester of access had one administrator revoke `tablet-7` and enrol a new `tablet-7`. A deputy who knew only the
lost one revoked it by name. The command synced first, chose the replacement, and had three weeks of unsent work erased.

**Cause.** Both look-ups, the directory's and a space's, silently preferred the device that was not revoked or removed.

**Fix.** Each command now says which devices it could act on, and a name that fits two of them is refused. A revoked
device can be revoked again, so `org revoke` refuses. Refusing every shared name would have been simpler, but `space add`
and rosters must go on working for a replacement, and they can mean no revoked device.

A plain `space remove` cannot mean a device that is already removed, yet its own sync can change which one that is.
So it now looks the name up first. `org reinstate` had the mirror fault, and chose the replacement; it now looks only at revoked devices.

**Cost.** Revoking a replacement takes `name~id`.

**Tests.** `AdministrationTest.aNameThatAReplacementShares…`, and `AccessCommandsTest` for the commands.
