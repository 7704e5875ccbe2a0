# Showing that the simulation's checks can fail

**Problem.** A clean run says little unless a broken protocol would have failed it.

**Method.** Each fault is a small patch in `simulation/planted/`. `simulation/plant` compiles it into a
scratch copy, runs seeds from 1 until one fails, and confirms that this seed passes without the
patch. Switches in the production classes would not go stale as patches do, but would ship a way to
turn safety off. The script reports a patch that no longer applies.

At commit b1cd5f5, all 13 were caught within the 600 seeds that CI runs:

| Planted fault | First seed | Caught as |
| --- | --- | --- |
| An ack before fsync | 4 | P1: acked after one fsync |
| An ack from one replica | 1 | P1: acked after one fsync |
| A read from one replica | 4 | P4 |
| Voting before catch-up | 10 | P1: two caught-up replicas lack an acked item |
| Incarnations ignored | 1 | P1: two caught-up replicas lack an acked item |
| No lease | 41 | P4 |
| No signature check | 22 | P2: stored an item whose signature fails |
| A change applied before its dependency | 20 | P2: shows an edit without one that it follows |
| Catching up from one peer only | 10 | P1: two caught-up replicas lack an acked item |
| A reader completes after its lease | 115 | P4 |
| A restarted replica does not wait out old leases | 588 | P4 |
| Receipts' signatures unchecked | 13 | P1: acked after no fsync |
| The nonce left out of an answer's signature | 67 | P4 |

**What had to be strengthened.** The first eight were caught from the start, but not all easily, and
three of the others were not caught in the first 600 seeds.

- *Voting before catch-up* took 510 seeds. A small store is rebuilt during the 4 s wait for old leases,
  which hid the fault. Now catch-up is sometimes starved, and a disk is lost while another replica
  lags.
- *A reader that completes late* needs a device to sleep inside its last round. Device faults now
  wait for a leased read half of the time.
- *The unsigned nonce* needs two stale answers at once. Replaying single frames did not do it; the
  liar now replays a whole quorum's answers to the same question.
- *Old leases* survived 8,000 seeds of a fault built for it, which restarted one replica and kept
  reads from another. All three replicas grant a lease, a lease is short, and writers were too rare.
  What works is restarting the whole cluster while answers are on their way, and making every device
  write at once. It is still the weakest catch.

**Checking copies, not losses.** Waiting for an acked item to vanish would need a second lost disk at
just the right time. The checker instead fails as soon as two replicas that claim to have caught up
lack it. That is why ignoring incarnations shows in the first few seeds.

## Rosters and the feed of all spaces

| Planted fault | First seed |
| --- | --- |
| A roster removes nobody | 3 |
| The feed looks at only one of the spaces that were written to | 6 |
| The feed ignores a change of approvers | None of the first 300, so its patch was not kept. It needs a sign-off that its withdrawal has not seen, on a device that follows the feed. |

The check of rosters first failed on 10 of 300 seeds through a fault of its own: a restored administrator named a space that it no longer knew, and the roster founded a namesake.
Seed 400,000,210 did the same at 2c4fe07c, with a space that a clone had just founded. The check now lists the spaces before it names them.

## At 4dd9f4bf

These 31 are the faults that [the second reading](second-reading-of-changed-checks.md#from-9ef06453-to-5aeb160c) had not run, but for `proof-from-one-receipt`. Each was caught, by a seed that passes without its patch.
Two took more than the 600 seeds that CI runs.

| Fault | First seed |
| --- | --: |
| `in-sync-with-an-unfenced-peer` | 200000014 |
| `fenced-votes-count` | 200000002 |
| `in-sync-without-copying` | 200000003 |
| `vote-unregistered` | 200000003 |
| `registrations-ignored` | 200000047 |
| `caches-keep-the-document` | 300000000 |
| `erased-item-is-taken-again` | 300000008 |
| `parts-stay` | 300000001 |
| `stored-items-stay-whole` | 300000000 |
| `announcement-always-held` | 69 |
| `background-never-retries` | 13 |
| `bulk-gets-no-receipts` | 2 |
| `catch-up-from-one-peer` | 198 |
| `change-before-dependency` | 34 |
| `covered-work-not-offered` | 53 |
| `feed-misses-written-spaces` | 4 |
| `former-members-work-refused` | 3 |
| `fsync-covers-later-writes` | 1 |
| `fsync-skips-gathered-writes` | 2 |
| `mark-count-ignored` | 462 |
| `mark-run-ignored` | 137 |
| `receipt-context-stale` | 1 |
| `roster-removes-nobody` | 1 |
| `missing-mark-believed` | 53 |
| `saved-without-its-photos` | 8 |
| `unsaved-photos-evicted` | 4 |
| `two-empty-replicas-vote` | 161 |
| `leaver-ignored-when-a-stayer-is-lost` | 100000364 |
| `mark-one-fsync-late` | 671 |
| `removal-needs-its-heads` | 565 |
| `demotion-holds-at-once` | 636 |

## At 66b730e4

After the client's packages were reorganized, all 60 patches still applied. These 43 were each caught within 200 seeds, by one that passes without its patch.

| Faults | First seeds, in the same order |
| --- | --- |
| `ack-from-one-replica`, `background-never-retries`, `bulk-gets-no-receipts`, `changed-log-moves-cursor` | 1, 51, 1, 31 |
| `complete-before-fsync`, `caches-keep-the-document`, `feed-misses-written-spaces`, `lease-never-expires-for-reader` | 1, 300000000, 4, 80 |
| `no-lease`, `query-is-an-ack`, `read-from-one-replica`, `roster-removes-nobody` | 1, 2, 1, 1 |
| `saved-without-its-photos`, `stream-stands-for-both`, `unsaved-photos-evicted`, `ack-before-fsync` | 38, 59, 4, 2 |
| `announcement-always-held`, `catch-up-from-one-peer`, `change-before-dependency`, `covered-work-not-offered` | 101, 16, 59, 158 |
| `erased-item-is-taken-again`, `parts-stay`, `stored-items-stay-whole`, `fenced-votes-count` | 300000152, 300000000, 300000000, 200000002 |
| `in-sync-with-an-unfenced-peer`, `in-sync-without-copying`, `brief-for-unlisted-items`, `brief-takes-no-lease` | 200000024, 200000000, 1, 1 |
| `former-members-work-refused`, `fsync-covers-later-writes`, `fsync-skips-gathered-writes`, `incarnations-ignored` | 8, 1, 2, 7 |
| `lease-only-at-the-source`, `receipt-context-stale`, `receipt-signature-unchecked`, `vote-unregistered` | 6, 1, 13, 200000009 |
| `no-signature-check`, `vote-before-catch-up`, `missing-mark-believed`, `finish-before-lease-cap` | 108, 16, 34, 100000000 |
| `newcomer-counts-from-one`, `old-quorum-suffices`, `unendorsed-node-accepted` | 100000006, 100000009, 100000022 |

The other 17 were not run to a verdict, for lack of time: `answer-nonce-unsigned`, `copy-from-replicas-that-do-not-vote`, `demotion-holds-at-once`, `finish-without-copying`, `leaver-ignored-when-a-stayer-is-lost`, `mark-believed-for-leases-alone`, `mark-count-ignored`, `mark-one-fsync-late`, `mark-run-ignored`, `new-quorum-suffices`, `old-epoch-accepted`, `old-leases-not-waited-out`, `proof-from-one-receipt`, `registrations-ignored`, `removal-needs-its-heads`, `resumed-leases-not-waited-out`, `two-empty-replicas-vote`.
Of those, only the faults of demotion and removal are in `device/client`, and none is in `device/sync`.

## At 4aef89d6

Those 17 were all caught, each by a seed that passes without its patch.

| Faults | First seeds, in the same order |
| --- | --- |
| `demotion-holds-at-once`, `removal-needs-its-heads`, `proof-from-one-receipt`, `two-empty-replicas-vote` | 158, 172, 163, 46 |
| `mark-believed-for-leases-alone`, `mark-count-ignored`, `mark-one-fsync-late`, `mark-run-ignored` | 69, 66, 294, 67 |
| `old-leases-not-waited-out`, `resumed-leases-not-waited-out`, `new-quorum-suffices` | 56, 1, 100000006 |
| `copy-from-replicas-that-do-not-vote`, `finish-without-copying`, `leaver-ignored-when-a-stayer-is-lost`, `old-epoch-accepted` | 100000070, 100000070, 100000065, 100000081 |
| `registrations-ignored`, `answer-nonce-unsigned` | 200000134, 670 |

The six of the last two rows lie past the seeds that CI sweeps: 600 plain ones, 60 with moves and 40 with fences. Four of them fail `StaleAnswerStoriesTest`, `FenceStoriesTest` or `MoveStoriesTest`.
`finish-without-copying` and `old-epoch-accepted` passed those and the pinned seeds, until [each got a story](loosened-checks.md).

## Which were run at which commit

On the product of aedeb80d, with the checks of cf8d30df, `testing/simulation/plant` caught all 41 [planted faults](planted-faults.md): the 32 of the protocol by seed 562, and the
9 [of moves](moves.md#planted-faults) by seed 100,000,525. With none planted, the first 600 seeds and the first 1,500 with moves passed.
At bb83f370, with today's holds, the two faults of removals and demotions were run again, and took 1,821 seeds and 104. `RemovalTest` catches the first in every build.
The first 600 do not notice an answer or a push that skips the wait for its fsync; `StalledDiskStoriesTest` does.
At 5aeb160c, [some of the faults were run again](second-reading-of-changed-checks.md#from-9ef06453-to-5aeb160c). The seeds missed an unsigned nonce and two faults of brief reads, which `StaleAnswerStoriesTest` and `ManySpacesStoriesTest` catch.
At 4dd9f4bf [the others were run](#at-4dd9f4bf), and seeds caught each within 700.
The four [faults of erasure](erasure.md#what-the-simulation-found) are caught by seed 300,000,085.
Of the three [faults of receipts](receipts-as-proof.md#what-the-simulation-found), the first seed catches two. The first 150 miss `proof-from-one-receipt`, which `ReceiptStoriesTest` catches.

## On real processes

`VerdictTest` and `AssurancesTest` feed the checker histories that break each promise. `testing/chaos/plant`
puts a bug in a copy of the product, and runs `chaos --extras --faults 12 --seed 1`, in about 90 s. The
first row's patches are from `testing/simulation/planted`. They were caught at 6249be0. The other 11, of `testing/chaos/planted`, were all caught with the product of 9a9ff28e.

| Planted | Caught by |
| --- | --- |
| No read lease; an ack from one replica; a read from one replica | `P4` |
| Voting at once, with no catching up; resuming on any disk | `CATCH_UP` |
| A courier's single receipt is an ack | `VIEWS` |
| "Saved" before the ack | `SAVED` |
| Freeing ignores the outbox | `FREEING`, `P1` |
| "Up to date" with unacked edits | `BACKGROUND` |
| The feed misses changes of status; attachments are left out in silence | `VIEWS` |
| Spaces are left out in silence | `P4`, `SAVED` |
| A fetch drops the changes after its snapshot | `VIEWS` |
| One voter is a majority; run with `--moves --nodes 4 --faults 6` | `MAP` |

`KEPT`, `HELD` and `HEALING` [each fail on release 96df573](chaos-and-saved-work.md).

Two of the simulation's planted faults pass `chaos`. A node that waits out the lease cap has caught up by
then even if it does not wait for that, and a kill seldom falls between an early ack and its write.

The voters' finer rules, for returning with an old disk, rest on the `membership` module's seeded test.

A log that is flushed but not fsynced was planted on separate machines. One power cut of all three
servers gave 17 violations.

### Before 0.4.0

These ran on 342cfdf4 with the fix of be444f64, without which `chaos --extras` cannot finish. Two to four runs shared four busy cores.

`chaos --extras --moves --nodes 5`, with seed 1300515702 and nothing planted, had no violation in 2,690 changes and 914 completed syncs.
At 66b730e4, the studies' trials `Handles`, `VoyageBundle` and `PhotoQuota` each exited with 0. In `Handles`, no node had more than 1,310 handles open for 600 tablets.

All 11 patches of `testing/chaos/planted` applied. Nine were caught in their first run, by the checks in the table above. Two took a second run:

- `vote-at-once` was **not caught** at first, and then by `CATCH_UP`. The seed does not fix the timing, so one clean run does not rule that fault out.
- `fetch-drops-the-tail` was reported under `VIEWS` for the unrelated reason below. The script shows only each check's first violation, so that run does not count. The second had the right violation and no other.

**A false alarm of the checker.** In two of those runs, a subscribed guest's complete sync "lacked parts of the acked attachment". The checker asked whether the guest was a member only after the sync had returned.
By then a new grant could have been pushed, and the space's headers had come before their parts. The records of those two runs were not kept, so their cause is inferred.
With nothing planted, and a pause of up to 15 s before that question, one run gave the same report twice. Each grant had been made 8 to 11 s after the sync ended.
The check now leaves out a space whose access records changed on the device after the sync's end. With the same pause it gave no report, though two grants fell in it.
At 30b6f9be it still caught `attachments-left-out-in-silence`. A plain run with moves there (seed 935354534) has no verdict: my limit of 400 s ended it during its last move.

That excuse was too wide, since another member's grant excused the space too. Since 496240af the check replays the access records that the device held at the sync's end, and asks whether those made it a member.
At 204fb55d it caught `attachments-left-out-in-silence`, and `ChaosTest` passed while its processes were frozen at random.
