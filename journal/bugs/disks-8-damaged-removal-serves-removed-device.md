# A node whose copy of a removal was damaged served the removed tablet

Status: fixed.

The tester of server disks flipped a bit in one node's copy of a removal, and restarted the node. It sent the removed tablet the ciphertext of
a photo that was attached after the removal. The script showed it again for me.

## Cause

The rights were loaded without the damaged record. Only the path that turns a device away asked whether they were whole, so a hole that hid a grant was
handled, and one that hid a removal was not.

## Fix

`Holdings.isSurelyMember` is false while the rights have a hole. Reads, pushes, cutoffs and new bundles and snapshots go by it, or by the same
test. Access records still get in, since that is how the hole is mended.

Two more things followed:

- A node that *copies* past a damaged removal never had it, and could not know that its hole was an access record. The source now says so
  (`Body.access`), and a record that needs a hole gives it away too.
- If no replica can read a record, all now refuse, where they used to serve. A device that meets that refusal offers its own access records.

An inbox with a notice in it always counted as having damaged rights, because notices were counted as records that failed to load. That is put right too.

## Cost

A replica with a damaged access record serves nothing of that space for the seconds until it is repaired.

## Test

`DamageStoriesTest.aRemovalThatNoReplicaCanReadStillKeepsTheDeviceOutAndComesBack`, in which one of the nodes is also rebuilt.
