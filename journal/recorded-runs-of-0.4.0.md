# Recorded runs of 0.4.0

**Problem.** This release changes when a node may vote (fencing and `cluster vouch`), what an ack covers (text apart from photos), how a sync proves itself (brief asks, no lease)
and where bytes lie (the cold tier, erasure). Only its authors had checked fencing. I wrote none of that code, and checked it with a recorder and a checker of my own, which are not in this repository.

**Result.** No record has a lost ack, a false "saved", a false "up to date", two devices that disagree, or plaintext on a server. Two lesser promises [broke](#what-broke).

## The promises, and how each was judged

| Promise | The record fails if |
| --- | --- |
| P1: an ack means an fsync on two replicas | After a power cut of all nodes, an acked change's ciphertext is in the files of fewer than two. A device warns of an honest host. Any device, or a new one, finally lacks a change. |
| The third copy needs no device | Six seconds after the load ends, an acked change is on fewer than three disks. |
| Nothing is saved without a quorum | An edit is acked or called saved, or a sync completes, though no quorum could answer since it began. |
| P2: no forged change, and none without its dependencies | A document shows what nobody wrote, or an edit without all that its author had seen. |
| P3: equal changes give equal states | Equal heads give different values, attachments or final conflicts. An edit counts twice. |
| P4: "up to date" has all that was acked | A reading lacks a change that any device saw acked before the sync's moment of completion, or saw as saved before the sync began. This includes devices in 64 spaces or more. |
| P5: no plaintext | A marker, which is in names, values and photos, is in a node's files or log, in a bucket, or in the frames that the lying host decrypts. |
| An edit that has returned is on the device's disk | A device shows less than it did, also after its own power is cut. |
| Faults cost only time | A sync or a fetch fails with one node, link or bucket at fault. The nodes are not all ready within 120 s of a fault's end. |
| Fencing, and `cluster vouch` | No edit is saved within 120 s of a reboot beside a fenced node, or of a vouch. A fence stays after its node is back. |
| Text before photos | A document is `saved` while an attachment is not, or a photo is saved sooner than its thin link could have carried it. |
| Attachments on demand | A file has other bytes. A sync names nothing as left out, and lacks a saved file. An unsaved file is gone. |
| Background sync, and syncs without leases | The state is "up to date" while an edit has no ack. A change that was acked before `currentAsOf` is missing. |
| Undo | An undone edit shows, a redone one does not, or half of one does. |
| Sign-off | A device reads or issues another version than was signed, lacks an acked sign-off, or gives the wrong state. |
| Rosters | A device's roles differ from the saved roster. It reads what the administrator wrote after moving it. Its held edits are missing once admitted. |
| The feed over all spaces | The copy made from it differs from the documents' values or statuses. |
| Erasure | An erased document shows after a later sync, or another goes missing. At the end its changes are in a node's files, or its packs in a bucket. |
| The cold tier | A pack ends in only one bucket. A new device cannot get every photo from a bucket that was emptied during the run, with the other one dead. |
| A host that loses data is found out | After every disk goes back, the first device gets no proof, or the devices do not bring everything back. |

## The method

Nodes are real processes behind proxies that can cut each pair in either direction. The buckets are two SeaweedFS processes. In each scenario 29 devices use the public Java API, and new ones sync in the midst of faults.
A device's n-th edit of a document writes n under its own name and adds one to a counter, so each reading says exactly which edits show. All goes into one record, on one monotonic clock. The checker is a Python program that reads only the record.

A preloaded library notes how to take back each write, and each fsync. A power cut kills the process, deletes its mark in shared memory, and takes back its unsynced writes: all of a file's, or a suffix with one torn.
Before a cut of all nodes, their fsyncs are slowed or hung, so that each cut loses something.

| Scenario | Nodes | Faults |
| --- | --: | --- |
| Faults | 5 | Kills, pauses, cuts one way and both, a hung disk, a wiped and an old disk, a paused and an emptied bucket, a vouch for a fenced node, and a reboot while a fenced node is replaced. One more device uses the command, and one the local API. |
| Fencing | 3 | The stories below |
| Power | 3 | Cuts of one node and of all: during hung fsyncs, after a kill, during recovery, and beside a fence. Two more devices lose their own power about every ten seconds. |
| Gateway | 3 | 200 more devices sync at the same moment through one gateway of one core, with fsyncs of 60 ms. The gateway is killed and paused, and a replica reboots. |
| Lying host | 3 | A proxy with the nodes' TLS keys alters frames, at one gateway and then at all. It spoils bodies, withholds dependencies, shortens listings, calls changed spaces unchanged, denies grants, claims to have uploads, replays answers and receipts, passes one node's off as three, spoils signatures, flips bits, and feeds a rebuilding node bad bodies. At last every disk goes back. |

The fencing stories try to make a quorum of a node that missed an ack and one that has forgotten it.

1. A is fenced. B reboots on an old disk and must serve. Then C reboots on an empty one and must serve.
2. A is cut off until it is fenced, and runs on. B comes back on an old or empty disk and meets A, while C is frozen.
3. A is frozen until it is fenced, and thaws while B reboots on such a disk and C is cut off.
4. A is fenced, and returns while C is cut off. Then A freezes, and B goes back to its disk from the time of the fence.
5. A dies and B forgets before any fence, just after C has missed some acks.
6. All lose power just after C has missed some acks. A stays dead, and the operator vouches.
7. After a vouch, B goes back to its disk from that time. The old vouch must not count.
8. A is fenced, all lose power, C stays dead, and the operator vouches for A and B.

## The records

| Commit | Scenarios | Faults | Acked changes | Syncs (complete) | Readings checked for P4 | What the checker reported |
| --- | --- | --: | --: | --: | --: | --- |
| e8021147 | All | 47 | 39,992 | 19,419 (17,856) | 179,759 | 5 failed fetches, and story 8. No scenario reached its final readings, four of them by the recorder's fault. |
| b400b7d7 | All | 49 | 35,202 | 18,065 (17,025) | 87,985 | 2 failed fetches |
| e39c99f0 | Stories 2 to 5, 7 and 8, on five nodes | 6 | 9,336 | 4,779 (4,594) | 22,999 | Nothing |
| f8daa52e | Story 1 and an emptied bucket, on four nodes | 2 | 5,257 | 2,638 (2,547) | 12,386 | Nothing, but the recorder failed as it made the bucket again. |
| ac3fdd46 | All | 49 | 33,524 | 17,096 (16,044) | 86,100 | 1 failed fetch |
| d663d31e | Faults, again after the fetch was mended | 16 | 8,159 | 4,218 (4,049) | 20,884 | Nothing. All 114 fetches worked. |
| 0f14d1a3 | All | 49 | 35,145 | 17,964 (16,943) | 88,781 | [Two reports that we take for the checker's](#an-ack-that-came-after-an-erasure) |
| be112e76 | All | 49 | 35,551 | 18,294 (17,311) | 88,635 | Nothing |
| 25196ad2 | All | 49 | 33,356 | 17,122 (16,067) | 86,590 | Nothing |
| 31cecfc1 | All | 49 | 33,044 | 17,193 (16,311) | 83,036 | No breach, but no verdict: it missed a fault planted in a thinned copy of one record. With all final readings in that copy, it caught the one planted. |
| **9b8528bd**, the release's code | All | 49 | 34,051 | 17,375 (16,349) | 86,259 | Nothing |

A run of all scenarios takes ten minutes. Three clusters at a time shared four saturated cores, so no time here is a measurement. About one sync in ten is given under half a second, so that many break off.

The run at ac3fdd46 had 51 power cuts of a node and 27 of devices, and each lost writes. It had 650 attachments, 507 fetches, 781 undos, 99 sign-offs, 84 rosters, 190 erased documents, 160 comparisons of the feed,
and 516 complete syncs of 64 spaces or more. Of its readings, 2,034 were `text_saved`, 5,597 followed a background sync without a lease, and 12,799 showed another device's change that was acked during the sync.

## The checker can fail

After each scenario it plants 23 to 26 faults in copies of the record, one at a time, and gives no verdict unless it catches each. It also gives none if a feature was never used. It caught all of them in each finished scenario above, but for that one at 31cecfc1.
In two records at ac3fdd46, one plant first found no reading to alter. It now takes any reading with an unsaved photo, and those records were judged again.

Two real faults outside the assumptions were caught too, at e39c99f0. With an fsync that lies, a power cut left acked changes on one disk. With a vouch for an old disk, which the manual forbids, the checker reported 54 breaches of P4, and devices gave proof of the loss.

## What broke

**A cold photo could not be fetched on demand.** `fetchAttachment` failed within a second, with "no replica answered", while both buckets were up. A node that must ask a bucket replies that the part is pending.
A sync asks again, but `Lookups.get` took that reply for a lack. Buckets on loopback mostly answer within the node's 25 ms, so the record had it only a few times.
With buckets 100 ms away and no fault, `doc attachment --fetch` of 10 MB failed three times, and the fourth try worked. Since d663d31e the first try works.

**`cluster vouch` does not resume a cluster of three whose fenced node is one of the two that return** (story 8). Nothing serves until the dead node starts or is declared lost, and no answer is wrong.
That follows from [a known cost of fencing](fencing.md), but the manual's section on power cuts made no exception, as it now does. The command still blames restored or damaged stores.

## An ack that came after an erasure

At 0f14d1a3 the checker said that a device was up to date with no ack for two of its changes. Their bundle had reached the replicas while a lying gateway spoilt the receipts, and an admin had read that document and erased it.
Eleven seconds later the author got the ack of that upload, 37 ms before "up to date". The recorder lists an ack by `Bundle.changes()`, which leaves out erased changes, so it listed the other two and not these.
The author's next reading showed the document as erased. The checker was left as it is.

## False alarms and wrong guesses

- My first power cut tore a voter's `pledge`, and the cluster stayed down. That file is written with `O_SYNC`, which my library had not counted as an fsync.
- Photos were "saved too soon" beside the lying host, whose proxy did not yet slow the thin link.
- On five nodes, story 8's `cluster vouch` gave up after its 15 s, with the same misleading message, and the cluster served 5 s later. With less load on the cores it succeeded.
- A reboot beside a fence once took 44 s to serve, while the recorder's own devices starved the nodes of CPU. The devices now run at a lower priority.

## Explained later

In two scenarios at ac3fdd46, the device on the thin link went from `on_device` straight to `saved`, though its text was often acked before its photo could have crossed. That errs on the safe side.
Others edit the same document, so my guess is that it held their edits from one replica only. That was right, and [it is mended](bugs/status-1-a-shipmates-edit-hid-saved-text.md).

## Not covered

- Power cuts are simulated. Creating, renaming and deleting a file count as durable at once, so a missing fsync of a folder would not show.
- The lying host signs nothing false with the nodes' own keys, except by going back to old disks. No member is hostile, and no bug was planted in the product to show that the lies would expose one.
- P5's search is for the marker only, and not for keys, nor in a heap. `SecrecyTest` does those.
- The gateway's line never reached its limit of 4,096, and no cluster had more than five nodes, or zones.
- Undo was not checked beside a shipmate's edit of the same value, nor sign-off with two approvers, nor rosters with two administrators.
- Revocation, backups, couriers, published snapshots, upgrades, skewed clocks and the app's pages were left to their own tests.
