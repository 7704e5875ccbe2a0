# holds-1: once its work was admitted, a removed tablet "lacked a key" for ever

Status: fixed.

**Found** by the tester of holds and snapshots, who also gave the cause. Its `export` wrote everything and exited with 1, and no sync could help. It came with [K26](k26-a-removed-device-never-hears-of-its-admission.md)'s fix: the admission arrives with its past,
which has later epochs, and every epoch without a key counted.

**Fix.** On a former member, only the epochs before its removal count. Its sync no longer says that it will not hear of an admission.

**A wrong turn.** I first asked whether the removal *follows* the epoch. That works only for an administrator's records, and the tester's script ended in an exception.

**Test.** `SavedWorkTest.itLacksNoKeyOfTheEpochsThatCameWithTheAdmission`. Its first form, in which an edit was to start the later epoch, passed without the fix. It now adds a member, as the tester did, and I saw it fail.
