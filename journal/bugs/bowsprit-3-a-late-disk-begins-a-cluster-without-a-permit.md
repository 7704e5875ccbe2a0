# bowsprit-3: a linked disk that is mounted late begins a cluster without a permit

Status: fixed, by [giving each store an id](../store-identity.md).

**Found** by the tester of the stores' fixes. All three hosts are set up again from copies of folders that never ran, with `data/` a link to a new disk that appears 8 s after the start.
They serve empty stores. A tablet warns that the host lacks data, but says "up to date". With the disks there first, the nodes wait.

**Cause.** A dangling link is not empty, so `RestoreMark.beforeStart` does not call `Founding.beginsEmpty`. When the disk appears, `isStoreUnjudged` passes the empty store, since the node has never started.
