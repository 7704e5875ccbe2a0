# stanchion-1: a second upgrade takes sound stores for old ones

Status: closed. A cluster does not go back to 0.4.0, which no longer [runs beside this one](../one-earlier-release.md).

**Found** by the tester of the servers' fixes.

**How it shows.** A cluster is upgraded, taken back to 0.4.0 by restoring that release's backups, and later upgraded again. Every partition waits, and `backup create` calls the stores old. Nothing is lost.

**Cause.** 0.4.0 leaves `last-fsync` in place, and the store lacks the fsync that it names. Runs have random names, so a later run looks like an earlier one, which counts as a restore since restores-3.

**Tried and undone.** A fresh `last-run` was taken as proof that 0.4.0 had run on the store. That let old stores serve (plimsoll-2).

**Weighed.** Trusting any store that 0.4.0 wrote last would also trust a disk from before the upgrade that is mounted by mistake. Ordering runs by the clock would trust an old store after a clock went back.
