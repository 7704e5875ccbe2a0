# How a courier with no keys gets work acked

## The problem

A stick carried ashore should get a tablet's work saved, and the tablet should know it. But a replica
takes bundles and parts only from a member that has proved who it is, and charges them to that member's
quota. The courier is nobody.

## The options

Only the last was built. The others fell to arguments, not measurements.

1. **Put the device's ordinary hello in the file.** No server change. But a hello signs only a node's
   certificate, so it is good for ever: whoever found the stick could read the device's spaces as
   ciphertext, take leases and fill its quota, until it was revoked.
2. **Let anyone upload a well-signed bundle.** Parts come before the bundle that names them and have no
   signature, so strangers could fill a disk. And a removed member's bundles could be brought in by
   anyone, where today it takes a member or the host.
3. **One signed list of ids, in the hello.** A frame of 1 MiB holds about 32,000 ids, which is 2 GB of
   photos, and the gateway would keep the list and parse every bundle to find its id.
4. **A signature on each Put.** The gateway checks it and keeps nothing. Behind that check it is an
   ordinary session, so replicas needed no change, and membership and quota apply as ever. It costs 64
   bytes and one verification for each 64 KiB.

The same file serves a shipmate, who takes the items out of the Puts.

## What the first design missed

- A pass never expires, and a gateway closes a device's oldest connection past eight. A found stick
  could have kept the tablet itself off a gateway. Couriers now have limits apart from the device's.
- When the host loses an acked item, the device marks it unsaved. Reading the old receipts again would
  have marked it saved. An item that already has receipts is now acked again only by a sync.
- Placements in a map are not signed, so the device checks receipts under the courier's map but does not
  keep it. Each receipt signs the placement that it was given under.
- Parts count as delivered only once the bundle after them is acked. Two replicas may have stored them
  of which one is down at the next try. So a dropped link sends an attachment again from its start.

## Figures

One run through the commands, on a 32-core VM under a load of about 60, with ten attachments of 10 MB.
The courier's `cluster.json` was from before three nodes were added and two removed.

| Step | Wall time | File |
| --- | --: | --: |
| `file write` | 3.7 s | 100,167,757 bytes |
| `file deliver` | 3.4 s | 2,313 bytes of receipts |
| `file read` of the receipts | 1.1 s | |
| `file read` of the work, by a shipmate | 3.8 s | |
