# record-5 = TABLETS-4: a metered device called one copy "saved"

Status: fixed.

This entry also explains the change behind record-7, TABLETS-5, TABLETS-15, TABLETS-22 and access-12.

## How it showed

The tester of the cluster under load and the tester of tablets both found it; the steps are theirs. With two nodes dead, a
report with a photo reached the third. A second tablet took it in a metered sync that failed. Its author showed `on_device`,
and the reader `saved`. Both scripts showed it again before the fix.

## The cause

An outbox entry had one flag, `saved`, which stood for three things: acked, "taken without its attachments", and "a quorum has
just not listed it". And "saved" had four definitions. A document's status asked the outbox, a mark and the receipts. The
device's status, files, freeing and erasing each asked something else of the outbox alone.

## The fix

`Saved` gives the one answer, and all of those ask it.

- An entry has a state: unsent, unconfirmed, doubted, lost or acked. Only acked is saved.
- An item outside the outbox is saved only if a quorum has vouched for it. That used to be a cursor, which moved only when both
  replicas had listed *everything*, so one item in flight kept all later ones unsaved. It is now a set of positions. It grows
  from both signed answers of any round, from reads of access records, and when an acked item leaves the outbox. Stored receipts
  no longer count by themselves: they outlive a loss, and a freeing.
- What is neither is unconfirmed. A sync is up to date only once all that it held at its first read is saved. If one replica
  alone lists such an item, or the space's documents are not read (it is unfollowed, or the device was removed), the sync offers
  the id and collects receipts.
- An acked entry that a quorum then leaves out goes back to doubted. Before, a host that acked and withheld was reported, but
  the entry still left the outbox as saved.

## What we weighed

- **Confirming all that arrives, before "up to date".** Status would then always read "everything is saved" after a sync. But in
  a busy space nearly every last round sees some item on one replica, so each sync would need two more round trips, and might
  never end. We confirm only what was there at the first read, which is finite. What came later is counted as unsaved.
- **A download that fills the disk** must stay freeable, and at first the rule forbade that: nothing was vouched for until the
  end. So what both signed first pages name is vouched for as it is stored. Beyond the first page of 2,048 items, the way out is
  to unfollow and sync, which offers ids in pages of 16,384 and downloads nothing.
- **Later pages of a listing are not signed.** They count only in a round that still holds its leases, as for the old cursor.
- **Old rows.** A stored `true` may be an ack or a doubt, and receipts do not tell which, since a doubted item keeps its old
  ones. We read it as doubted.

## What it cost

- After an upgrade, work that was acked, but that no complete sync has seen on two replicas, shows as unsaved until the next sync, and a
  courier's receipts do not change that.
- Counting unconfirmed changes reads each such item once in a process.
- One more small row is written for each item downloaded under a quorum's answers. We did not time it.
- Freeing and erasing are refused more often, and a file written after a broken download can be larger.

## Tests

`SavedStoriesTest.aMeteredDeviceDoesNotCallOneCopySaved`. `SavedPropertyTest` makes random voyages with outages, restores, cut and
metered syncs, pushes, shipmates and stale receipts. After each step it compares documents' statuses, the device's status and its
files with the servers' disks, and it checks each freeing and erasure. Both fail at f9c3d0b0. The simulation now checks every
device's saved items against the disks too (`SavedClaims`).

One test was replaced. `anAckedEditStaysSavedThoughItsSyncCannotVouchForTheWholeSpace` faked a push during a sync by winding the
old cursor back, which now wipes the whole set. It has moved from `AppStatusTest` to `SavedStoriesTest`, where a shipmate's edit
really arrives during the last read. It asserts the same, and also that the shipmate's edit is counted as unsaved.

Two failures of `SavedPropertyTest`, among 300 seeds, were its own: it had not told the simulation's witness of its restores, and
it took the last item of a log for the edit just made, though a shipmate's can arrive during the fsync.

`StorageControlTest.freeingDuringASync...` frees a space while items are arriving, which may now be refused. It syncs and tries again,
so it frees as often as before.
