# purser-4

Status: open. `known-bugs/run purser-4` shows it.

**Found** by the tester of the fixes of rights. A report fails to verify until `org.json` is made again, if a revoked admin repeated its signer's role.

**Cause.** Since the fix of shackle-2 that grant is recorded, and `DeviceKeyring.grantToCite` takes the newest.
