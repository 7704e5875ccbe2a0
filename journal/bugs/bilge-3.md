# bilge-3: a full node keeps and serves what was erased

Status: open. This is its tester's account; no fix has been tried.

- Steps: one of three nodes is below its reserve. A report with a photo is erased, and the erasure is saved.
- Got: the other two purge in seconds. After 90 s the full node, which is `serving`, has all 20 MB, and no copy in `erasures/`. A tablet that has not synced fetches the whole photo.
  It purges only once somebody makes room, which the erasure itself would have done.
- Promise: ERA2, ERA3 ("A node stops serving it in seconds"). erasure.md's list of what is out of reach has no full node.
- Cause: `PullQueue.hasRoomFor` and `Writes.requireRoom` refuse erasures like any item, and `Leftover.askForErasures` skips them. By the code, with two full replicas no erasure can be saved at all.
- Fix: take access records out of the reserve.
