# Checks that 0.4.0 had loosened

The tester of the project's record listed ten. This is where each stands in 0.5.0.

## Restored

| What was loose | Now |
| --- | --- |
| `UndoModelTest` lost its model of increments. | `UndoneIncrementTest` has one ([ledger-5](bugs/ledger-5-two-undone-increments-count-as-one.md)). It runs on the merge, not on whole devices. |
| The test of a held value that an undo brought back was deleted. | `UndoBesideOtherWorkTest.whatAnUndoBroughtBackIsDisputedOnceItIsHeld`. It demands a conflict, where the old one had the value go. |
| K15 had no script. | It has one in `known-bugs/`, which runs only by name or with `--all`. |
| CI stopped short of two failing seeds. | `RandomUndoTest` pins 3358, and `ConvergenceTest` 1495. |
| CI passed with `finish-without-copying` or `old-epoch-accepted` planted. | `MoveStoriesTest` has a story for each. A second reader saw both fail. |
| `Witness` allowed any warning once both buckets had lied. | It then allows only "the host cannot read". 120 seeds with buckets pass, and none of them needs the excuse. |

## Not restored

| What is loose | Why |
| --- | --- |
| `Outage` waits for the voters before its kill, and restarts no process until the fence. | A restart there would race with the fence. `VoterTest` and `LostVotersTest` have the case that it missed, ledger-27. |
| `seedsThatOnceFailedPass` has five seeds that may no longer play out as they did. | It takes a story of an old process beside a lagging replica. None was written for it. |
| `AttachmentClaims.mayLackParts` excuses every photo on the tablet with a small budget. It was listed together with `Witness`. | It takes a model of what the cache would have kept. Not tried. |
| `AdmissionTest` no longer has an older device at another gateway go first. | The product [dropped that rule](one-line.md), so no test can demand it. |
| `Sought.onNode` leaves out all late chunks. | It now counts the late chunks that an erasure had taken from that disk. |

## Loosened on the way to 0.5.0, and restored

- All of `WordForLostWorkStoriesTest` had moved to a space under 0.3.0's rules. Only two stories need that; nine cases are back under today's.
- The story that replaced fence-6's wait always restarted the source. It now runs both ways.
- The planted faults `old-epoch-accepted` and `saved-without-its-photos` no longer applied.
- `PrivateRowsTest` came to delete an erased document's sections itself, so it no longer showed that an erasure does. `ErasedRemainsTest.theSectionsOfALocalSnapshotGo` shows it, and fails without that step, while `PrivateRowsTest` passes.
- `AttestationTest` ran two of its five cases only under 0.3.0's rules: a word for lost work with no restore, and a reader's. Both are back under today's.
- Once a pause stored only [a date of eight digits](bugs/quill-5-an-impossible-date-stores-another.md), no test showed what a pause does beside a conflict. One typed too few digits, and another had come to press Enter. `OwnFormsTest` again demands that a pause settles no conflict, and that it stores a date beside one that arrived meanwhile.

## Loosened on the way to 0.5.0, because the product changed

- `WebAppTest` and `SlipsTest` keep the shipmate's edit out of the caret's sentence, where the page now holds it back.
- Four tests of dates press Enter or type all eight digits. A pause no longer stores part of a date, and the page says so.
- [signal-10](bugs/signal-10-a-retry-counted-twice-after-a-restore.md)'s script allows a refusal before the sync. It still demands one row, and now also the first change's id, and that new work is taken offline.
- `StoredFormatsTest` gives two storeless nodes an empty list of revocations. Without it they now [wait for an administrator](bugs/ledger-12-seeds-make-a-new-cluster.md), whom the archives lack. The stores and assertions are unchanged.
- For the same reason, the simulated operator brings the administrator once two stores were empty, not three. It does not check that the two shared a partition.
- `LostVotersTest` lets the voters meet before one is unseated, since `--stopped` now [refuses one that was never seen on 0.5.0](bugs/ballast-1-an-old-voters-silence.md).

## Changed since

- The simulation no longer waits for a node that has left the map to hear from the administrator. All others refuse it, so it never could (seed 300000001).
- `DamageTest` looked at a node once to end its wait, and again to judge. It failed once, probably because the node noticed its rot in between. It now waits for two clean looks in a row.
- `StoppedPartitionStoriesTest` allowed 24 refused uploads in 100 s, which is four tries, though the back-off's dice can give five. It now allows five tries, of six uploads each.

## Read a second time, and found as strict

| Change | Why it stands |
| --- | --- |
| `DamageTest`'s two looks | It always took two clean looks, and the time limit is the same. It now lets a node notice rot between them and repair it, as promised. As before, a look cannot see rot that the node has not noticed. |
| `Server.awaitsAdministrator` | It passes over only lost and retired nodes, which never serve again. Every other node must still open. |
| chisel-13's script | The first demanded only an answer, and allowed a refusal in its text but not in its code. The second demands the right problems under 0.4.0's form, and that a refusal's advice works. |
| `aFencedReplicaIsAskedForADateOnlyIfItMayHaveAckedTheItem` | It is now `nobodyWaitsForAFencedReplicaToDateALateItem`. The wait that it demanded was [fence-6](bugs/fence-6-a-late-item-keeps-a-reboot-waiting.md). What the wait protected is now checked: late work is held, and saved work is not. |
| `aFounderThatHoldsTheRecoveryKeyExportsItWithNoLock` | It demanded [ledger-21](bugs/ledger-21-an-exported-recovery-key-has-no-lock.md). As `…ExportsItLocked`, it still demands that the key leaves the device and works. |
| `ColdStoriesTest`'s slow bucket | The alert is promised from 5 s. The story waits for such a request, not for the alert, which must then be there. |
| `SimulationTest`, `OwnPastTest` | Each lost an excuse for a bug that is now fixed. |
| `ListingsTest`, `RestoresTest`, `Parliament`, and the stories of erasures, moves and shipmates | Code moved into helpers or follows new messages. No demand changed. |
| The scripts of vault-11 and ledger-25 | Only the trigger changed, to what is left of each bug. Both show it, and both controls pass. |
| `FsyncNoteTest` | A stop and a power cut now leave the same file, so each test has one case. A missing store must be known again after a power cut too. |
| `DiskFaults.restore` | It deletes `last-fsync`, so that the fault tests still roll back nodes that cannot tell. |
| ledger-25's script, again | The folder goes back with its inodes, since a plain copy is now noticed. |
