# operator-17: restoring one node made its peers exit as superseded

Status: fixed.

**Found by** the tester of the operator's tools; the cause is from that report, and its script showed it again for me. All three nodes had lost their stores and come up empty, so they counted
incarnations from one. The first backup to come back knew higher numbers, which the others took for their successors'.

**Fix.** A replica that comes from a backup now forgets the incarnations in it, and learns them from its peers. The rules already allow for that, since it is what an empty disk does.

The report proposed to start afresh when the higher number comes from a restored peer. I did not build that: the second peer passes the number on, and is not restored.

The three empty nodes also should not have served in the first place. They now wait; see [K4](k4-former-replicas-vouch.md).

**Cost.** None seen.

**Test.** `MoveStoriesTest.aBackupSupersedesNoPeerThatHasSinceBegunEmpty`. I saw it fail with the fix taken out.
