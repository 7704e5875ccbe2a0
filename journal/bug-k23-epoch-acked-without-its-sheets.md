# An epoch was acked without its key sheets

Status: partly fixed. A member that puts such a record back now sends the key to all. A carrier without the key cannot.

The threat model admitted it for a hostile member. The tester of known bugs showed that a restore is enough: in a space of over 64, a writer fetches only its own sheet of a new key, the cluster is restored to
before that key, and the writer uploads the record again with an edit under it. The edit was "saved", and once the writer and the administrator were lost nobody could read it. The script showed it again for me.

## Fix

When a member finds that the replicas lack both an epoch's record and sheets of it that it does not have, it wraps that key to every member in a record of its own, and starts the upload afresh. No bundle now overtakes
a record that waits for its sheets, so the replicas have the new sheets before they have the edit.

I considered having every device fetch all sheets, so that any honest carrier is complete. In a large space each removal would then cost every member a download that grows with the space, which sheets exist to avoid.

## What is left

If a member that lacks the key, or a hostile one, brings the record back first, the writer never offers it and does not learn that sheets are missing. Members that lack the key say so and ask, and any holder answers; if all holders are lost
first, the edits cannot be read. Closing that needs a replica to tell each uploader of a bundle that its epoch lacks sheets. I did not get to it.

## Cost

After such a restore, one wrap for each member and each lost epoch, on the first members to sync.

## Test

`DamageSweepTest.anEditUnderAKeyWhoseSheetsTheHostLostCanBeReadByEveryMember`.
