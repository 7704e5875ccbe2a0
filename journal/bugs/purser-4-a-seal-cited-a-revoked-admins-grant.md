# purser-4: A seal cited a revoked admin's grant

**Found by** the tester of the fixes of rights, with the cause.

**How it showed.** A revoked mate repeated the chief's role of admin at sea. The chief's next report failed `doc verify` until `org.json` was made again. In 0.4.0 it verified.

**Cause.** Since [shackle-2](shackle-2-a-grant-was-not-recorded.md) the repeat is recorded, a bundle cites the newest grant, and a seal cited its bundle's.

**Fix.** A bundle moves to a later grant only if that follows the first. A seal cites the oldest admin's grant in the past of its bundle's that is not in doubt, which is what 0.4.0 cited.
Those grants arrive before the bundle, so every device judges the seal alike. The issued file is unchanged.

**Wrong guess.** Passing over the grants of revoked admins does not do: the chief had not heard of the revocation.

**Test.** `UpheldWorkTest.aReportVerifiesThoughARevokedAdminRepeatedItsSignersRole` failed without the fix, in both cases.

**Cost.** If the oldest grant is itself a revoked admin's late one, and the signer has not heard, its report needs a fresh `org.json`.
