# Telling servers and shipmates of revocations

## The problem

A revocation was a flag in the encrypted directory, plus a removal in each space that the revoker held.
The fault report showed what that left: a revoked administrator's tablet could revoke the real one with
two ordinary commands, found a look-alike space, and go on working in any space that the revoker lacked.
The 17 tests through real servers that were written for the fix all fail on the old code. In the first run
there, the thief's test really did lock out the shared administrator, and eight others failed for that.

## Where the list lives

Only the last was built. The others fell to arguments.

1. **In each device's inbox.** Every sync reads that already. But a credential is a chain, so each
   connection would also read its enroller's inbox, and the founder's partition would be in every sync.
2. **As a space, on one partition.** Receipts, moves and backups come free. But nodes outside that
   partition need a second mechanism anyway, and old devices cannot store a new kind of item.
3. **A set on every node, outside all partitions.** A connection costs lookups in memory. Nodes push
   new entries to all, compare at every start, and put a hash on the frames that they send anyway.

A node that is cut off at the ack can briefly serve the device when it returns. Closing that takes a
lease from some authority, without which no node could serve. Instead replicas check too, so a stale
gateway reaches only its own replica, and gets no ack.

## Who wins when two revoke each other

With a plain union, both are always out. Then a thief needs only one shipmate who has not heard, to
carry its answer ashore and cut the whole fleet's credentials. So the cluster orders entries: one whose
issuer is already out is late. The first plan was to refuse and drop those. But an honest administrator
who revokes a stolen tablet at sea, and is meanwhile revoked ashore, would then let that tablet back in
unnoticed. So a late entry is kept, withholds keys, and is reported.

What a revocation keeps is named by certificate, not by device. Otherwise the thief could issue an
administrator's certificate to any kept device. It keeps only what its target entered in the directory, not the
whole directory, so that a deputy's revocation does not cost every tablet 1.3 MB.

## Keeping saved work

Removing at once, as before, holds whatever the revoker has not seen. Removing after a full sync needs
the documents, and also keeps what the thief had shipmates bring in meanwhile. So the removal waits for
the ack, and replicas remember where the revocation fell in each log. An acked item is before that on
two of them, so "late on a whole quorum" never holds one. A replica that is catching up marks nothing.

The first version asked replicas only for the late items when the admin had the documents. That misses a
bundle acked between the admin's read and the replicas' hearing of the revocation. Now they also name the
device's items past the admin's cursor, and it reads again if it lacks any.

## Figures

One process on a shared 32-core machine at a load of about 40, with stores in memory. The list had 5,000
revocations of tablets, and one of a founder with 40,000 devices.

| | |
| --- | --: |
| One tablet's revocation | 301 B |
| The founder's, in 10 parts | 1,283,052 B |
| The marks that a sync sends | 184 B |
| Checking a credential whose chain has the revoked founder | 0.5 to 0.7 µs |
| Loading the list | 33 to 84 ms |
| Verifying all of it, as a new device does once | 0.94 s |
| Revoking with 3,000 small spaces, each of which is examined again (a short list) | 97 to 178 ms |

Spreading was run on three real nodes and seven simulated ones, never on 1,200.
