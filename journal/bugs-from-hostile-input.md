# Bugs from hostile input

The merge module already had tests for hostile changes. These tests go through the whole client,
where headers, snapshots, held bundles, keys and the outbox meet.

## Method

`HostileMemberTest` lets an enrolled writer commit each of 24 misdeeds, alone and in seeded mixes with
honest edits and a removal. Four copies of an honest device get the items in different orders, with
reads, restarts and local snapshots on the way. They must show the same documents, conflicts, history,
members and notices. One then edits, and a fresh device that gets only that edit's needs must show it.

That last check mattered most. Of the nine bugs below, only one made devices disagree on a value.
Most let a member stall the others. Bugs 1 to 8 were first suspected from reading the code, and then
shown by a failing test; random mixing found no others. Bug 9 came from fuzzing.

## What was found

| # | A member signs | What went wrong | Fix |
| --- | --- | --- | --- |
| 1 | A bundle that needs a snapshot header | Devices do not relay snapshots. A shipmate who built on the bundle could never be acked again. | No store admits an item that needs a snapshot. One index look-up for each bundle named. |
| 2 | An access record whose parts do not exist | Devices take a record without others' sheets of keys, and replicas did not, so it stuck in the shipmate's outbox. A reader could do it. | See below. |
| 3 | A change that depends on a bundle that its header leaves out; or a sound change followed by a dangling one | An honest edit on top needed less than its past, so its ack did not cover what it takes to read it. | An edit also names the document's frontier of bundles, up to 1,024. |
| 4 | One waiting change in two bundles, one kept by a removal and one held | A local snapshot remembered only the later bundle. The change lost its effect there and kept it elsewhere: a breach of P3. | The bundle in effect wins. |
| 5 | A document named `""`, or with control characters | It was listed, and opening it threw. | Such a name counts as none. |
| 6 | A change under an epoch that nobody can open | The document could not be exported, even after the removal. | Exports pass over bundles that nothing in effect waits for. |
| 7 | A readable change that depends on such a change without naming its bundle | The administrator's removal kept it, and other members then lacked a key for ever: never "up to date", with no remedy. | A wait counts only through bundles that the header names, which the remover must have held. |
| 8 | A snapshot whose epoch is some other record | It waited for a key, and was never reported. | It is called false. |
| 9 | (A node) sends a feed entry with a short id | A task threw on the receiving node, in 51 of 300 seeds. | It counts as a lost reply. |

### Records without their sheets

The first fix, in a692a4d, refused records with parts in spaces of up to 64 devices, whose wraps fit
inline. That left large spaces open, and there it takes no malice: an administrator starts an epoch at
sea, hands it to a shipmate, and never arrives. Refusing an incomplete record from a shipmate was
rejected without building it, since most members hold only their own sheet and removals would stop
spreading at sea.

Now a device takes every sheet that a shipmate has, and replicas demand sheets only of the record's
author. The price is that a relayed epoch can be acked before every member can fetch its key. They
then ask for it, as after a bad wrap. `RelayedKeysTest` covers both halves with real servers.

## Fuzzing

Seeded mutation, with no coverage guidance. Only a `BlindrelayException` may escape. The counts are
from one run with `-Dfuzz.scale=50`, which also ran 300 mixes of misdeeds; CI runs a fiftieth.

| Parser | Test | Inputs |
| --- | --- | --- |
| Organization, enrolment request, invite, recovery file, cluster map, JSON, credential, directory entry, key file (under a keystore key) | `ParserFuzzTest` | 50,000 each |
| Access records of every kind, signed again and admitted | `ParserFuzzTest` | 2,000 a record |
| Snapshot header, snapshot manifest, attachment reference, exported history | `DocumentFuzzTest` | 15,000 to 50,000 each |
| A device's index rows, followed by a read, an edit and a seal | `DocumentFuzzTest` | 1,000 a row |
| Frames in all directions, one field changed, with answers and receipts signed again | `GarbledFramesTest` | 600 simulated runs |
| Workload | `WorkloadTest` | 150,000 |
| Roster; HPKE wrap | `RosterTest`; `ParserFuzzTest` | 3,000; 300 (as in CI) |
| Bundles, statements, operations, merge snapshots, patches | Fuzzed already, in `format` and `merge` | |

Not fuzzed: a device's private rows, which are authenticated before they are parsed; a server's own
rows and node directory; and the records and team channel of `fleet` and `chaos`.

## A hostile writer against a fetch

`HostileFetchTest` tells nine lies through real servers, and a newcomer and a member with part of the
history each fetch the document. They must see the history's value, or be told whose snapshot they see.

One lie worked. A header named an access record as its frontier, and claimed to cover 1,000 bundles. Every
member holds that record, so the device took the path for "I have what it covers", and asked for the rest
with the header's count. Replicas trust the count to stop reading early, and so left out every bundle
before the record. The newcomer was told that there was no such document, and no snapshot or author was
named. The device now counts the covered bundles itself on that path, unless it has audited the snapshot.

## Left open

These come from reading the code, and have no test.

- A change under a key that nobody has stops new snapshots of its document from being published, and
  leaves a warning on it, even once it is held.
- A published snapshot leaves out changes that wait for a dependency. If a hostile one is released
  later, a device that shows only that snapshot and its tail lacks it until its first sync.
- With more than 1,024 unrelated bundles in one document, fix 3 covers only the first 1,024 an edit.
