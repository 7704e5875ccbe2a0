# An epoch was acked without its key sheets

Status: fixed.

The threat model admitted it for a hostile member. The tester of known bugs showed that a restore is enough: in a space of over 64, a writer fetches only its own sheet of a new key, the cluster is restored to
before that key, and the writer uploads the record again with an edit under it. The edit was "saved", and once the writer and the administrator were lost nobody could read it. The script showed it again for me.

## Fix

When a member finds that the replicas lack both an epoch's record and sheets of it that it does not have, it wraps that key to every member in a record of its own, and starts the upload afresh. No bundle now overtakes
a record that waits for its sheets, so the replicas have the new sheets before they have the edit.

I considered having every device fetch all sheets, so that any honest carrier is complete. In a large space each removal would then cost every member a download that grows with the space, which sheets exist to avoid.

## What was left

If a member that lacks the key, or a hostile one, brings the record back first, the writer never offers it and does not learn that sheets are missing. Members that lack the key say so and ask, and any holder answers; if all holders are lost
first, the edits cannot be read. Closing that needs a replica to tell each uploader of a bundle that its epoch lacks sheets. I did not get to it.

## Cost

After such a restore, one wrap for each member and each lost epoch, on the first members to sync.

## Test

`DamageSweepTest.anEditUnderAKeyWhoseSheetsTheHostLostCanBeReadByEveryMember`.

## The rest

A replica now names, in its reply to any upload, the epochs whose sheets it lacks and that no later record has delivered to all. An uploader that has such a key wraps it to everyone, and counts no bundle as saved until that record is.

I first planned that the replica withhold its receipt. Devices of 0.2.0, and carriers without the key, could then never have saved their work. A courier cannot mend it, so receipts that come by file do not wait for it; the next member
with the key who uploads does. Several members that upload at the same moment may each send the key.

**Test.** `DamageSweepTest.soCanOneUnderAKeyWhoseRecordACarrierPutBackWithoutItsSheets`. I saw it fail without the fix.
