# One damaged unsent photo or bundle kept all later work from being saved

Status: fixed.

Found by the tester of tablets, and listed before that as [K50](k50-a-damaged-unsent-bundle.md). One bit
of an unsent photo was flipped. No later report of that space ever reached the cluster, each sync said
"Nothing is lost", and salvage found 0 damaged rows. `file write` left the chunk out and exited with 0.

## Cause

Each bundle needs its author's previous one, and a replica took no bundle without its chunks. So one
unreadable object was a dead end for the whole chain. Salvage read only private rows.

## Fix

Salvage now reads every log, and the chunks of unsent bundles. It gives up only what it has read and cannot
decrypt. A first version gave up after three failed reads, and the next tester's script
[failed three in a row](clients-11-salvage-replaced-sound-keys.md). An I/O error now fails the salvage, so a
bad sector takes a copy of the folder first. Giving up is left
to salvage, which the sync's problem now names, because it destroys what a shipmate might still supply.

- **A chunk** is dropped, and the attachment is named. Replicas now take a bundle without chunks that nobody
  has, which was built for a metered device's dead end, so no edit is touched.
- **A bundle** is given up if it was not saved and no item from the cluster needs it. `LogSalvage` cuts the
  log back to it, and adds again what does not need it. `BacklogSalvage` then treats the changes of the
  bundles that did need it as it treats those after a lost page: kept, made again, or spelled out. A kept
  change has the same id in its new bundle. So if the old bundles turn up on a shipmate after all, it counts
  once, just as the changes of a cloned tablet do.
- `file write` reports what it could not read, and a sync that names damage no longer says "Nothing is lost".

The first plan for a chunk was to seal its bundle anew without it, and to write an edit that detaches the
file. Once replicas could take a bare bundle, that was more code for a worse result, and was not built.
Leaving the old bundles in the log was ruled out: new edits would name them again as their sources.

## Cost and limits

Salvage reads every bundle, and needs room for two copies of the log from the damage on. An edit that was
*made again* can double if its original turns up later; the report names its document. An unsent access
record that is damaged is not given up, since dropping a removal in silence would be worse.

## Test

`SalvagedWorkTest`, with real servers: a rotten bundle, one that a shipmate had after all, one that was
saved and must only be fetched, and a rotten photo.
