# drydock-2 and drydock-1: damaged backups passed as sound

Status: fixed.

**Found by** a tester of the operator's tools, who also wrote both scripts.

## drydock-2

One bit of a photo rotted on a node. Its backup succeeded, and a cluster that was restored from it had no copy of the photo.

**Cause.** A segment's checksum was taken while it was copied, and so vouched for the rot. The index had been guarded against that, and the bodies had not.

**Fix.** `BodyCheck` first reads every body that the checkpoint's index names, against the checksum in its address. If one fails, so does the command.

Making no backup at all would be worse: one bad bit would leave all later work without one until the scrub came by. So the backup is made and marked as flawed. It displaces only other flawed ones, and is restored only by its id.

**Cost.** A backup reads the node's live bodies once more, at its own pace, so it can take twice as long.

## drydock-1

A backup whose `segments/` had been emptied was listed as whole, and counted toward `--keep`. Only RocksDB's part was looked at. Now its list must be readable, and each segment must have the length in its name.

## Tests

`BackupsTest.aRottenBodyFailsTheBackupWhichDisplacesNoSoundOne` and `aBackupWhoseBodiesAreMissingOrCutShortIsNotListedAsWhole`.
