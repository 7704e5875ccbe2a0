# cold-1: an erased photo stays in the buckets after a restore

Status: fixed. No release had it.

Seed 400,001,322 of the simulation found it. A photo's pack is written to both buckets at 6.4 s. At 11.9 s the whole cluster goes back to a backup, and at 13.3 s the photo's document is erased.
At the end no node or device has the photo, but a bucket has its pack. That is ciphertext, which anyone who kept the space's key could read with the host's help.

## Cause, as it then was

A pack is named by the ids of its parts, and `ColdParts.condemn` works that name out from the parts that the replica holds when it erases their header. A replica that has gone back to before the upload
holds none of them, and a device that knows of the erasure never sends them again. Nothing lists a bucket, so nothing can name the pack. I read this from the code and the order of events, and did not look into the restored nodes' stores.

If a device uploads the photo again before the erasure, the replicas work out the same name, and the pack is deleted.

## Options

| Option | Verdict |
| --- | --- |
| **Put the header's id in the key, as `packs/SPACE/HEADER/PACK`, and have an erasure list that prefix** | An erased item keeps its id, so a replica needs nothing but the erasure. It also gives one plain rule: nothing is deleted except under a header that the recovery key has listed. A cold part's row and `cold_pack` grow by 32 bytes. |
| Put the hash of the header's top parts in the key | Two headers with the same parts would share a prefix. But any writer can name another's parts, and a replica that has not yet seen the honest header would then empty a live photo's prefix. |
| List a space's packs, and delete those that no replica names | Unsafe. A replica on an old disk would delete the only copies of photos that a newer backup names. |
| Have the erasure name the packs | A metered device has only the header, and so cannot work out the names of a large photo's packs. It would also change a signed record. |

## Parts that two headers share

They lie under the header that a replica met first. If that one is erased, the replica leaves its prefix alone when other items need all its parts. A rebuilt replica may queue the prefix before it has
the other header, so `PackDeletion` also keeps a pack whose parts are all still cold here. Erasing the second header queues the first one's prefix again.

## Tests

`ColdStoriesTest.anErasureFindsThePacksOfAPhotoThatARestoreTookFromEveryReplica` failed before. It replaces a script that ran seed 407,310,030, since seeds shift with the protocol.
`aPackThatAnotherDocumentNeedsStaysUntilThatIsErasedToo` passes before and after. The simulation's search of the buckets never excused these packs, so it is unchanged.

## What is left

An erasure cannot list a header that its device never had. If a restore took that header from the cluster too, the packs stay until a device brings it back for a follow-up.
