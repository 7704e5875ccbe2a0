# cold-1: an erased photo stays in the buckets after a restore

Status: open. It has a fix, which is not built.

Seed 400,001,322 of the simulation found it. A photo's pack is written to both buckets at 6.4 s. At 11.9 s the whole cluster goes back to a backup, and at 13.3 s the photo's document is erased.
At the end no node or device has the photo, but a bucket has its pack. That is ciphertext, which anyone who kept the space's key could read with the host's help.

## Cause

A pack is named by the ids of its parts, and `ColdParts.condemn` works that name out from the parts that the replica holds when it erases their header. A replica that has gone back to before the upload
holds none of them, and a device that knows of the erasure never sends them again. Nothing lists a bucket, so nothing can name the pack. I read this from the code and the order of events, and did not look into the restored nodes' stores.

If a device uploads the photo again before the erasure, the replicas work out the same name, and the pack is deleted.

## Options

| Option | Verdict |
| --- | --- |
| Put the header's id in the key, as `packs/SPACE/HEADER/PACK`, and have an erasure list that prefix and delete it | The likely fix, since an erased item keeps its id. `Bucket` needs a listing. Parts that two headers share need a rule, and each cold part's row and the peers' `cold_pack` must name the header. It misses a header that no surviving device has either. |
| List a space's packs, and delete those that no replica names | Unsafe. A replica on an old disk would delete the only copies of photos that a newer backup names. Today only an erasure deletes, which is why a restore loses nothing. |
| Have the erasure name the packs | A metered device has only the header, and so cannot work out the names of a large photo's packs. It would also change a signed record. |

The first changes the buckets' layout, a row and a frame, and its mistakes would delete last copies. So I did not make it in a hurry.

That seed has since shifted. The script runs 407,310,030, which also leaves a pack after the host has lost data. Any change to the order of the simulation's events may shift it, and then another seed must be found.
