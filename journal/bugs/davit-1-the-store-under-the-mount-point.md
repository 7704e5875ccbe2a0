# davit-1: the store under the mount point displaced good backups

**Found** by the tester of the fix of [vault-11](vault-11-putting-the-disks-back.md). Two nodes start without their disks, and serve again once those are mounted. When the mounts fail a second time, `backup create` takes the empty stores.

**Cause.** The first start left a store under the mount point. All marks of its past lay outside it, and went when the real store came back. So it passed for the node's own, and also took a vouch.

**Fix.** A store that begins empty carries a mark of its own until it has caught up. If it has that mark and the node's folder does not, it counts as lost, just as an empty folder would.

**Test.** `BackupsTest.aStoreThatOnceStoodInForTheRealOneCountsAsLostWhenItShowsAgain` failed before.

**Cost.** One empty file in `data/`.
