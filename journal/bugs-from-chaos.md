# Bugs found with real processes

The fault test and the mishap tests (`docs/promises.md`) were written apart from the product. This is
what they found, and what was wrong with the tests themselves.

## Why a warning counts as a violation

Devices upload again whatever the host loses. A final audit of the replicas would therefore pass even
if acked data had vanished in between. So the checker treats every "the host lacks data" warning as a
breach of P1, and audits the replicas before the devices settle. That rule found no loss, but it found
two ways in which an innocent host was accused.

## 1. A removed device accused the host, with real receipts

Found in the very first run, of 6 faults. A device offers its acked items again until one of its syncs
completes. A replica told any non-member that everything offered was missing, so that a stranger would
learn nothing. A device removed between its ack and its completion got that answer from two replicas,
warned of a restored backup, and counted saved work as unsaved.

Fixed in 6a03b2f: a former member is told the truth. It could learn the same by sending the body.

## 2. An item from one replica was taken for one that the host had saved

It showed in three of five runs with planted bugs, where it had nothing to do with the plant. A replica that is
cut off, or is the first to vote again, stores an upload unacked and hands it to readers. Such a reader then
moves to another gateway, and compares trees with a replica that was wiped earlier. That replica lacks
the item, so does the third, and the device warns.

- First guess: the item had been fetched moments before, in the same sync. Leaving those out (cef049b)
  matched the one record that had been read. The next record had the fetch in the sync before.
- Considered: warning only with receipts. Then a device that holds the last copy of a departed
  shipmate's work would mend a restored host in silence.
- Considered: a row for each item saying how many replicas have listed it. It is exact, but costs a
  write for every item downloaded.
- Next (3b465fc): one mark for each space, where the device's log stood when it last read a quorum
  to its end. Without receipts, only older items cause a warning. All are uploaded again.

- That was not enough either (`--faults 130 --seed 23`). A subscribed device stored an item 120 ms
  before two replicas said that they lacked it, and a sync that completed in between moved the mark
  past it. Reading a quorum says that the device has all that they have, and not the reverse.
- Now the mark moves only when both replicas' logs are exactly as long as the device's. Everything
  before it has then been on two disks, so within the fault model the warning cannot be false.

## 3. A connection hung at its start

Once in a run of 60 faults with about 4,600 syncs, a sync with a shipmate got no answer, and gRPC
logged "Pending streams detected during transport start". The dialler opens its stream a round trip
early, and raced with a check that the transport queues as it starts. Fixed in dc23692.

## 4. A disk stayed full for 20 ms after it had room

The free-space answer was cached either way, so the edit that followed a clean-up was refused. Since
848abb2 only "yes" is cached.

## 5. A restarted node found its port taken

On a machine that numbers outgoing connections from 16,384, a node could not listen again after its
99th fault (`--faults 130 --seed 20`). Throw-away clusters had picked ports up to 32,000, so an
outgoing connection could take one while its node was down. They now stay below 16,384.

## 6. A removal in mid-pull failed a sync between two devices

A guest was refused as "not a member" part-way through a shipmate's space (`--faults 130 --seed 23`,
and again `--faults 204 --seed 4`). Both records show its removal shortly before. The shipmate checks rights at every request, so it must have learnt of a removal between its listing
and the fetch. A moment earlier, the guest would have been shown its removal and the sync would have
ended well. A failed pull from a peer is now tried once more, which gives that outcome.

## What was wrong with the tests

- The oversized frame only claimed 2 MiB and sent 1,000 bytes. The server counts bytes that arrive,
  so it waited, and hung up after 20 s because no hello had come. The test passed, and only its
  duration gave it away. It now sends a hello and then the whole frame.
- The first planted "read from one replica" went uncaught in 12 faults. The plant was half a bug: the
  device still gave up as soon as its gateway called two replicas unreachable. With that removed too,
  P4 caught it. Since every replica takes the lease, one answer is enough unless that replica is cut
  off or behind, so this check depends on isolation faults.
- The first run on separate machines reported one violation: a subscribed guest's edit was refused.
  The record shows it removed from a space at 206.086 s, holding that removal at 206.297 s, and
  refusing at 206.306 s; it does not say for which space. The load had checked the role and then
  edited, while the subscription could store a removal in between. Such a refusal is now an event
  with its space, and passes only if the device then held its removal and no later grant.

## After moves, couriers, statuses and background sync

The load used none of the device's new ways to sync, and nothing checked what a device shows apart from
a sync's result. `--extras` adds them as four more devices, so that runs without it keep their seeds.

- **Freeing breaks the checker's first assumption,** that a store only grows. Teaching every check about
  deletion would have loosened checks that the other devices rely on. So the freeing device takes a new
  name in the record each time, and all the old checks apply to it unchanged.
- **"Saved" is not quite an ack.** Of another's edit it rests on two replicas' listings, which wait for
  no lease. So it binds only syncs that begin later. An author's own "saved" must follow its ack.
- **A courier's receipts are recorded as plain acks,** so P1, P4 and the quorum check judge them.

### 7. A node that had just died could not be declared lost

`--moves --faults 40 --nodes 4 --seed 7101` ended with "node 4 still answers", for a node that was dead
and wiped. The voter judged by its last survey. Fixed in ba3e623.

### 8. Undo after freeing can take back the wrong edit

Found by hand: free a space, follow it, edit a document before syncing, sync, and undo. The new edit is
concurrent with the device's own older ones, and undo took back one of those. Nothing is lost.

### 9. Sound receipts were refused as altered after a node got new keys

`--extras --moves --faults 60 --nodes 4 --seed 7107` had 16 such refusals. A courier with an old map can
get receipts from the two other replicas and never learn of the new key. Its file names the old map, and a
device that knew the newer one refused all of it, since a key may never go back. Nothing was lost, but the
work stayed unsaved. The device now leaves out that node's receipts and counts the others.

### The tests again

- The simulation's "vote before catching up" passed under `chaos`. That plant still waits out the 4 s
  lease cap, and the copy is made by then. The audit also came only once every fault was lifted. Now a
  watcher asks each new process every 5 ms. That plant still passes; one that votes at once is caught.
- Since a wiped voter must return before the next disk is harmed, a run could wait two minutes for it,
  skip its remaining faults, and pass. No run was seen to. Ending early is now a violation.
- The first runs with a freeing device broke P2 and P3 on that device alone. Its unsealed edits in other
  spaces had been recorded under its earlier name. It now seals before it is renamed.
- A metered device warns when it cannot reach the attachments that it left for later, and every warning
  counted as a loss. Those two wordings, from that device, no longer do.
- Both false alarms showed first as extra checks "catching" planted faults that could not have tripped
  them. So `chaos/plant` prints each check's first violation, and not just its name.
- The simulation's 13 older planted faults are all still caught, the last by seed 562. New draws have
  changed what each seed does, so the five in `seedsThatOnceFailedPass` no longer replay their failures.
- A long run with `--moves` can replace all the founding nodes, as seed 7107 did on a second run. The
  last device, which has only the founding map and no seed, then finds no cluster and says so. That is
  the documented limit, and the load now follows the advice, `org connect`, in that case alone. A seed would
  not have helped it: a cluster gets its seeds after the first invites are made. `SeedTest` has both ways.

### A false alarm between `load` and `check`

The first run of `--extras` on separate machines reported 18 violations, all of one sync of the background
device. A dozen items had been pushed to it in the load's last seconds. When they arrived was known only to
that process, which ended without noting it. `check` then found them in the store 4 ms after its first sync
had completed, and took them for late. The device's log has them before what that sync fetched. The load now
takes stock as it ends, and the same faults and seed were run again.

### A half-downloaded space was listed, and could not be read

`--extras --moves --faults 40 --nodes 5 --seed 84834` broke `PROGRESS` once at 9f96093. A guest's first download
was cut off three times before it reached the guest's own grant. `Device.spaces()` listed the space, with no name,
and reading in it threw for want of a key. No promise on data was broken, but any app that walks its spaces would
have met the same. Such a space is now left out until its grant or key arrives.
That seed then ran clean, which proves little, since a seed does not fix the timing. `KeyDeliveryTest` has the case.

### The load reads attachments in two calls

`--extras --faults 96 --seed 168487` broke `PROGRESS` once at 922c8a6, in 20,674 changes. A removal reached the background device
between `attachments()` and `attachment(name)`, and made that attachment held. `Tablet.observe` dropped a reading
that a push raced with, but not an exception.

The answer was right, but an application can neither avoid that race nor could it tell this exception from a damaged
chunk, except by its wording. It now has a type, `NoSuchAttachmentException`. A read of a whole document at one moment
was the other way; it would hold back what a removal is meant to hide, for a failure that costs one `catch`. The load
drops that one type, and only when an access record arrived during the reading. `TabletTest` has the case and both near misses.

### The search for plaintext did not wait for its snapshot

`SecrecyTest` failed once at b3c81b4: the administrator had no snapshot. It had always counted on the writer's background
thread being quicker than a removal and five syncs. Since 7292c08 that thread starts 250 ms after a sync, and a fast machine
can be done by then. Nothing promises when a snapshot goes up, only that closing waits for it, so the test now waits.

The pause was also tried for starvation. A writer that edits without rest published after 0.4 s, and `BusyWriterTest` keeps
that case. One that edits and syncs without rest took 0.3 to 6.4 s in nine runs, since upkeep has to wake between two syncs.

## Two blind spots

**Voters that decide alone passed `MAP`.** The check waited for two nodes to hold different maps of one version. But
a cut-off voter first waits 6 s to leave its sitting and then 2 s for each roll call, and a drawn fault seldom lasts that
long. Longer faults would have changed every seed, and a fork needs two sides with different business. So the check now
looks for the cause: one long split at the end of a run, with an order waiting. The planted fault is caught in 60 s.

**No run had published a snapshot,** which takes 10,000 changes. In one of the load's spaces, each removal would
outdate every snapshot, and each change would be checked on every device. The long document has its own
space and a value that checks itself. So snapshots still do not meet removals under faults.

## Two completions that looked backdated

The fleet's check fails a sync whose listener hears of a stored item after its moment of completion. That happened in two
runs, from two causes. Neither missed an acked change.

- **Under overload, twice.** A complete sync waits a little for the third replica, to move its cursor there. That answer could
  carry a new bundle along, which was stored. Since 206d7c5 such an answer is left unused.
- **Once in 20,100 devices, by 0.8 ms,** on a new device in `rehearsals/short-history.json`. We first suspected the same path, and then
  the clock. But the sync had returned 1.1 ms after completing, and that wait is at least 20 ms. A slow first sync starts a second one
  beside it, to fetch long documents early, and passed it the caller's listener. It reported its items only
  as its own round ended, which could be after the first had completed, or returned. The record does not name the thread, so this cause is
  inferred.

**Our first fix for that was wrong.** 1706cf4 made the second sync silent, and so items reached the store that the listener never heard of.
`chaos --extras --moves --faults 40 --nodes 5 --seed 856615939` then gave 629 `P4` violations, all access records that were on disk
in time, but that the record could date only afterwards. The checker was left as it was. The second sync now reports each item before it
unlocks the device, and ends with the first.

## The checker counted access records

A run with power cuts at 1ef4ac9 reported one `P3` violation. The checker took two devices with as many access records to have the
same ones, since one administrator writes them. But records form a graph: a removal needs only the removal before it, and not a key
epoch between them. Both devices had 58, and only one had the removal that hid the six changes on which they differed. The checker now
compares the sets, as P3 does, and the same record was judged again.

That device lacked the newest bundle that the removal keeps, so it could not yet tell that those six were kept. That is
[a limit](../docs/guides/access.md) that the manual had not stated.
