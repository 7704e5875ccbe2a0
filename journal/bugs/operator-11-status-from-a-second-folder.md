# operator-11: status from a second copy of the folder called a sound cluster down

Status: fixed.

**Found by** the tester of the operator's tools; its script showed it again for me. After all keys were rotated from one copy of the cluster's folder, the other copy
pinned only old certificates. It called every node `down`, and advised declaring them lost.

**Cause.** Devices and nodes look for the cluster when nobody answers. The operator's commands did not, and took a wrong certificate for no process.

**Fix.** They now use the same `Scout` when no node answers (`Enquiries`), and so believe only what the operator's key has endorsed. A certificate that stays unknown is a state of
its own, `other keys`, with its own remedy and no advice to give up data.

**Cost.** Status on a cluster that is wholly down dials each address once more, and waits up to 3 s longer if those are silent.

**Test.** `RestoredClusterTest.anyFolderFindsTheNodesAfterARotationAndOnceTheirEarlierKeysAreEndorsed`. I saw it fail with the fix taken out.
