# windlass-1: a revoked tablet's exported history verified

**Found** by the outside tester of upgrades, who also gave the cause. A revoked tablet changed a verdict and exported the history, and `doc verify` passed it under a fresh `org.json`.

**Cause.** Only issued reports were compared with the public file's revocations.

**Fix.** `ExportTrust` judges the exporter as a report's signer is judged. A thief can also hand its edit to a shipmate who has not heard of the revocation.
So a change in effect that rests on a revoked device needs that device's removal among the file's records. The public file now also upholds the removals that this takes, and every role of a reinstated device.

**Dropped.** Upholding each change of a revoked device would put a leaver's whole work into the public file.

**Cost.** A true history that was exported before one of its authors was revoked fails under a newer public file, and must be exported again.

**Test.** Two tests of histories in `UpheldWorkTest` fail without the check. A third guards against refusing too much.
