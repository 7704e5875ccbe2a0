# A second reading of the checks that 0.4.0 changed

A test that demanded an old rule had to be replaced by one as strict about loss and false values. Someone who wrote none of the changes read the
differences in tests, planted faults and `known-bugs/` from a32073fe to a65e65bd. Small changes that only follow a new name or signature were not all read.
Each doubt was settled by writing the stricter check and running it.

## Checks that had become weaker

| Check | What it would have let through | Now |
| --- | --- | --- |
| The judge of `AtSeaTest` | Any broken word in a chosen outcome or a confirmed version, even one that no screen had shown, or that had shown with no conflict. | It looks for broken words after every step, and a choice excuses only those that a device has shown. |
| The judge of `FiguresTest` | A keystroke that settled one text excused whatever it hid in the whole report. A removal from one copy of a row excused a loss in both. | The first excuses only its own text. The second needs a removal for each copy. The ten seeds for which the judge was eased run in every build. |
| hull-2 and hull-4 in `UndoCasesTest` | Further outcomes that nobody wrote. hull-4 had lost its control. | Both demand exactly their outcomes, and the control is back. |
| `TextConflictTest`, `WorkBesideUndoTest` | Any outcome with a line break in it; and in one story, any text with the right words. | The exact texts. |
| `UndoBesideOtherWorkTest` | Two empty lists of outcomes counted as equal. One story no longer checked the final value. | Both are checked. |
| `LargeImportTest` | Its section had shrunk from 300 rows to 30. | 300 rows. |
| `RocksUpkeepTest` | A copy that shuts out 0.2.0, since only a store of 0.3.0 was tried. | Both stores. |
| `QuotaTest` | A device's status that forgets a refused photo. | It must count one unsaved item. |
| `chaos`, the metered device | A missing acked photo, if the device itself did not call it saved. | It is judged by the recorded acks, like the others. |
| `fleet`, the check of photos | Nothing showed that it could fail. | `RunCheckTest` feeds it two false records. |

The product passes all of these but one seed. **AtSea's 5092531 was not the judge's mistake.** Its conflict offers `w1 w2w8`, which no screen ever showed. That is note-14,
which has [since been fixed](bugs/note-14-a-conflict-offers-a-mix.md), and the seed is in `AtSeaTest` again. The stricter judges passed 10,000 fresh AtSea stories from 9,000,000, and 5,000 of Figures from 79,000,000. The runs of 100,000 were not repeated.

Two first attempts were too strict. Excusing only choice 0 fails 6011342, where the chosen mix had been on its author's screen. Counting copies as the user who saw most of them did fails 72029445,
where each copy's note really was erased.

## Checks that are as strict as before

- **Undo.** `NoEditIsLostTest`, `UndoModelTest` and `RandomUndoTest` demand that an undo is exact, or writes nothing. One promise is knowingly gone: a value that an undo restored stays if its first author's edit is held later.
- **AtSea's 8015942** is no loss. Dismissing the offer and then undoing, one after the other, gives the same value with no conflict.
- **Revocation.** The stories that now keep saved work also demand that its unsaved twin is held. `MoveFaults.giveMap` prints a map as 0.3.0's `CharterFile` already did.
- **Restores.** `RestoredClusterTest`, `ProbationTest`, `RestoredNodesTest`, `MembershipTest` and `StoredFormatsTest` demand more waiting than before. `OperationsTest` asserts the same.
- **`Writer.editOnce`** is the old `edit`. The seeded runs use the new one, with its undos and sign-offs.
- **Attachments.** P4 no longer covers files that no document shows or that exceed a budget, as the manual says. The last reading of `chaos` and `fleet` still compares every byte.
- **`AdmissionTest`** and `BusyGatewayStoriesTest` lost only checks of scheduling rules that were deleted.

## Planted faults

Each changed patch plants the same fault as before. But most seeds now play out differently, so the seeds that `SimulationTest` pins may no longer tell the stories for which they were pinned.
Only 22 faults of the simulation were planted again, for a minute each on one core, which is a few dozen seeds. That caught 11. Two of the others were given longer:
`catch-up-from-one-peer` took 61 seeds, where it had taken 10, and `change-before-dependency` took 77, where it had taken 20. A whole run of `plant` is still owed.

## One try at each lane

These used the command and the local API, on real processes.

| Lane | Tried | Result |
| --- | --- | --- |
| Undo | Nine stories of undo beside going back, typing or deleting, with rows, sentences, moves and counters. Two people mend a double in opposite ways. | **count-1.** Both tablets show 5, and the merge is 2 with no conflict. An undo of an increment is a negative increment, and counts on top of a concurrent write. Neither fuzzer has counters. |
| Text | Nineteen pairs of edits at line ends, decimal points, repeated digits and in other scripts. | **note-13.** `Port fwd. WB tank is fit.` becomes `Stbd fwd. WB tank is holed.` with no conflict, since the abbreviation ends a sentence. |
| Restores | One restored, one empty and one stale node; restarted while they wait; restored again from backups made while waiting. | No false "up to date". After the confirmation, the acked edit came back from its author. |
| Revocation, saved in time | A courier saves a report and its photo, and a reader gets them by file. The administrator frees the space and revokes the author, the thief replaces both, and the cluster is restored. | The saved report and photo show everywhere, and the late ones are held. |
| documents-5, hull-8 | A fetched log of 10,501 changes meets a shipmate's older edit. Fetches, uploads and downloads go through connections that break after 40 to 100 kB. | All arrived, and the conflict offered both versions meanwhile. sweep-2's test was only read. |
| Quota, handles | A carrier has a shipmate's photo of four times the quota, and tries to free the space and to set a budget of 0. Then 1,500 connections close in mid-handshake. | Text was saved, and both photos were kept until the quota came back. Each node had at most two more handles. |

## The main job

| Run | Commit | Violations |
| --- | --- | --- |
| `chaos --extras --moves --nodes 5` | 07746385; and 80339515 with the stricter check | 0 and 0 |
| A fleet of 12 with photos of 2 to 4 MB | 07746385 | 0 |
| `port-small.json`, on four cores that three other clusters shared | 07746385 | 485: failed syncs, unfinished devices and missed deadlines, but no wrong answer |
| `port-small.json`, alone on four cores | 80339515 | 0 |

## From 9ef06453 to 5aeb160c

Again someone who wrote none of it read every difference in existing tests, checks, `known-bugs/`, `release/` and `workloads/`. Test files that are new in this range were not read for strictness.

### What had become weaker

| Check | What it would have let through | Now |
| --- | --- | --- |
| The seeds that CI runs | An answer whose signature leaves out the nonce. Seed 67 once caught that, and now none of the first 600 does. | `StaleAnswerStoriesTest` fails on it, with full asks and with brief ones. |
| `LineStoriesTest` | Six late devices, though its node now has two sure places. | Two. |
| `CellLedger.wasReplaced` | It was eased for going back, but excused a choice too. | Only going back. The pinned seeds pass, and 1,000 fresh ones from 77,100,000. |
| `NativeVerifierTest` | AWS-LC failing to load, or a library that refuses everything. | Both must load on Linux on x86-64, accept an honest signature, and refuse it with any multiple of L added to S. |

These are looser, for a stated reason, and stay:

- **Figures.** A sentence may be kept in the wording that a later author saw undisputed, or with a stop added. In return the judge runs after every act. **AtSea** counts a word that an undo typed without its space.
- **Runs with a cold tier.** A header and two buckets stand for a part. Once both buckets have lied, any warning is allowed for the rest of that run, whatever it is about. Other seeds are judged as before.
- **Erasure.** A redacted item counts as the whole one, if an erasure lists it. `FragmentsTest` follows the larger limit for those.
- **Timed syncs** take no lease, so the simulation no longer checks P4 when they end. It checks a background renewal's "current as of". A subscriber's unasked sync claims nothing, and is not checked.
- **`JarsTest`** allows BouncyCastle's field arithmetic.

The rest is as strict or stricter. `SyncCheck` skips only members who wrote nothing, and the changed stories keep their limits. New draws make most seeds play out differently again.

### Workloads and the fleet simulator

No existing workload file changed, and the new keys are off by default and take no draws from the old ones. A link keeps its rates and round trip, and delivers up to 3 ms later, never earlier.
But the simulator itself became cheaper, by [23 ms a device](tablet-cpu-at-full-size.md). A comparison of two commits, each with its own simulator, includes that in the devices' CPU and in what shares their cores.
A desk's one whole sync comes after its worker's other devices have finished, so no fleet run checks a desk's "up to date" in mid-storm.

### Planted faults

Two patches no longer applied. `chaos`'s `attachments-left-out-in-silence` was mended, but not run. A literal repair of `moves/old-epoch-accepted` was caught by the first seed for a wrong reason:
it blanked every signed placement, which now breaks all proofs. It now signs with the old epoch's placement, and only when asked in that epoch. Each seed below passes without its patch.

| Faults | First seeds that caught them, in the same order |
| --- | --- |
| `read-from-one-replica`, `stream-stands-for-both`, `changed-log-moves-cursor`, `complete-before-fsync`, `brief-for-unlisted-items` | 1, 39, 31, 1, 9 |
| `no-lease`, `brief-takes-no-lease`, `lease-only-at-the-source`, `lease-never-expires-for-reader` | 4, 16, 9, 30 |
| `old-leases-not-waited-out`, `resumed-leases-not-waited-out`, `mark-believed-for-leases-alone` | 66, 104, 66 |
| `ack-before-fsync`, `ack-from-one-replica`, `incarnations-ignored`, `query-is-an-ack` | 6, 1, 7, 3 |
| `receipt-signature-unchecked`, `no-signature-check`, `vote-before-catch-up` | 13, 36, 23 |
| Moves, from 100,000,000: `old-epoch-accepted`, `old-quorum-suffices`, `new-quorum-suffices`, `finish-before-lease-cap` | 78, 9, 35, 0 |
| Moves: `finish-without-copying`, `copy-from-replicas-that-do-not-vote`, `unendorsed-node-accepted`, `newcomer-counts-from-one` | 70, 70, 22, 2 |
| `answer-nonce-unsigned` | None of 600. The new story does. |
| `brief-digest-unchecked`, `brief-from-one-replica` | None of 800, and none of 160. `ManySpacesStoriesTest` catches both. |

`moves/leaver-ignored-when-a-stayer-is-lost` was stopped after 55 s with no verdict. The other patches apply, but were not run, so a whole run of `plant` is still owed.

### Keys and signatures

[The argument](subgroup-check.md) for `SubgroupCheck` was read against the code, but the pairing was not derived again. Its verdict was BouncyCastle's on 76,016 more keys: all eight cosets of 500 keys and of zero with both signs,
the 2,000 least and greatest encodings with both signs, and 60,000 with long runs of equal bits in y, u or u's root, which stress the carries.
A native library sees only keys of full order, and BouncyCastle decides whatever it refuses. So the valid set is the same as long as it accepts nothing more, which `NativeVerifierTest` checks.

### Brief reads and syncs without leases

Reading found no way to break P4. A replica leases each space that it calls unchanged, and the second `Read` is timed from the first. Leaving out a zone changes who is asked, and not what makes a quorum. Three remarks come from reading alone:

- **The digest of unchanged spaces has 128 bits and no nonce.** A gateway picks both the subset that a replica hashes and the one that the device hashes. With 64 level spaces in one partition, it could find a collision in about 2^64 hashes, ahead of time.
  That is outside P4's fault model, and a whole hash would close it for 16 bytes a listing.
- **Two reads share one lease.** A device in many spaces, of which some change in every round, proves "up to date" only up to a round trip of about 1.8 s, not 3.5. Beyond that it ends "current as of".
- **The background phase `UP_TO_DATE` outlasts renewals that prove nothing,** also if the link has since become too slow for a lease. Only `upToDateAsOf` and a sync's own result carry P4.

## From a1e1cdab to bab2d96d

Someone who wrote none of it read every difference in existing tests, `testing/`, `known-bugs/`, `workloads/` and `.ci/run`, apart from imports and tags. New test files were not read for strictness.

### The merge judges

These excuses could have hidden a real fault. All but the last are older than this range.

| Judge | What it would have let through | Now |
| --- | --- | --- |
| Figures | Anything that a choice or a going back lost or garbled, since it took the result for what the user wrote. | The report must equal the chosen outcome, or the old version. A removed row may replace one with its `id`. |
| Figures | The loss of what an undo, a choice or a going back wrote beside a shipmate's removal. | That excuse is gone. |
| Figures | Any doubling in a row, for ever, once two copies of it had been kept. | A value may show once in each copy, or as often as a user picked it. |
| AtSea | A word that was doubled with no conflict, if any choice came later, even an unrelated one. | It looks for doubles after every step. |
| Figures | An undo that took a fragment such as `5`, if some sentence of the note had a 5. | Only a labelled sentence counts as run on. |

The stricter judges found nothing. Figures passed its pinned seeds and 10,000 from 207,005,000 on be444f64, and AtSea its pinned seeds and 5,000 from 208,000,000 on 66b730e4, each with and without ids.
The runs of 100,000 stories all used the looser judges.

The other two [new excuses](figures-reports.md#the-judges-faults) stay. A value that no act introduced is nobody's work, and that excuse needs a cell with two values.
An undo that is exact in an outcome must still show the old value. I tried to require two values in that outcome, but 98063140 is a right undo with only one.

These remain loose:

- Figures does not look for garbles or doubles in a disputed cell, or in a conflict's outcomes. It only requires that each last write is offered. A fragment counts as offered if any sentence of its note contains it.
- AtSea looks for losses only at the end, and trusts what a choice or a going back takes away. A word that was once restored, or kept twice, may return or double for the rest of the story.

### The ten seeds that still give a report

I replayed and read [each](figures-reports.md#the-judges-faults). None loses, garbles or doubles anything without a conflict. Two show results that a user would not expect:

- **201043186.** Two people each keep a different copy of a row. Each deletes or overwrites the note in the other copy, and then removes that copy. The conflict offers both rows as their removers left them.
  So a sentence that both still saw in their own copy is in no outcome, and only the history has it. The judge's objection is fair, though each copy of the sentence was deleted by someone who saw it.
  It was later judged a loss, and fixed as [rows-11](bugs/rows-11-a-kept-copy-is-offered-as-its-remover-left-it.md). [None of the ten gives a report now](figures-reports.md#an-exact-judge).
- **99017964.** Two people go back to the same version, and the merge reads `Sbcm.` where both had `Sb pitted at 3/4 cm.` A conflict offers the right text.

### The two tiers

JUnit's dry run at 66b730e4, with the `android` profile, listed 1,440 tests in the quick tier and 495 in the slow one. None is in both, and together they are the 1,935 of `-Dtier=all`.
A dry run does not expand parameterized tests, but every class named `*Test` had a report. Two test methods of a1e1cdab are gone by name, and both were renamed.

### The rest

| Change | Verdict |
| --- | --- |
| An undo over a held value is refused | As strict. The held value must still stay out. |
| `Calm` and `Witness` match kinds, not words | As strict. `MISSING_KEY` has one source, whose message had the old words. |
| Forced erasure needs the recovery key | The rule changed on purpose. Each story has both the refusal and the erasure, or a control. |
| `QuotaStoriesTest` runs without the scrub | Looser, [and since undone](#after-4aef89d6). The simulated grace is under 0.5 s, where a node's is set in days. Its limits are the same. An upload that is slower than the grace may never end. |
| `ColdStoriesTest` condemns packs itself in one story | That story no longer shows who condemns them. The stories of real erasures do. |
| `RestoredClusterTest` is split | The same lines, in three files. |
| `QueryBench` counts the files of bodies, and `AppStatusTest` wants "as of" | Stricter. |

No existing workload file changed.

## The checker's race in 7bce026b

That commit ends [a false alarm](planted-faults.md#before-040). `chaos` no longer judges a sync's attachments in a space of which the device stored an access record after the sync's end.
A reader who had not written it judged it from the code alone. **It stays.** It is slightly looser than it need be:

- **A missed grant, edit or attachment header still fails P4.** `Freshness` is unchanged, and takes membership from the recorded acks, not from the device. So a grant that was acked before the sync's end, and stored after it, is still reported.
- **Any access record excuses, and not only the device's own grant.** So a real lack of parts goes unreported if another member's grant is pushed between the sync's end and its check.
  That can happen only to the two subscribers, and only for that sync and space. The attachment stays on the watch list, and the next complete sync is judged again.

To escape a whole run, a fault would have to show only in such moments. One that might is a subscriber that has its own new grant in time, claims the space without its parts, and is then pushed a key's record.
Recording the device's role at each access record would close the gap. That was not built, and `attachments-left-out-in-silence` was last planted before this commit.

## After 4aef89d6

Two looser checks are exact again:

- **`chaos`** [replays the device's access records](planted-faults.md#before-040) up to the sync's end, which closes the gap above.
- **`QuotaStoriesTest`** has all three nodes scrub without rest, with a node's default grace. Its 20 MB photo costs 25.6 MB, against the limit of 28, while the nodes scrub 105 MB.
  With a grace of 0.5 s, as in the seeded runs, the upload still ends, but costs 68.7 MB. It takes 90 s, so no product could meet the limit with that grace.

A reader who had not written it judged [the exact judge of Figures](figures-reports.md#an-exact-judge), b7def222, from the code, and did not rerun its planted faults. **It stays.** The stories are the same, and no pinned seed is gone.
Beside the two narrow excuses for undos that its entry names, one is wider than it need be. Once a user has left a sentence run on, any later value of that sentence may be offered without its spaces. It must still be offered whole.

## From 4aef89d6 to efb8dacf

A reader who had not written them went through the differences in existing tests, checkers and planted faults. No existing workload file or script in `known-bugs/` changed.
The verdicts are from the code alone, unless a row says otherwise.

| Commit | Change | Verdict |
| --- | --- | --- |
| 7bd46785 | `AppStatusTest` accepts a second reason for a stuck sync. | **Looser by itself.** Both reasons are true, but the test had failed for a real fault, a lost message, which it would now pass. 2f3f9d42 fixes that, and its story demands both unreachable nodes by name. Together they are as strict. |
| cc1f6868 | The simulation does not demand that a timed-out sync saved an attachment whose parts came after the round that the result names. | Looser by just that case, which the result never claimed. A result that is up to date, or names its last round, is judged as before. |
| 829c147a | `SlowNodeStoriesTest`, which b0168765 had just added, lags by 35 ms instead of 60, and allows 600 ms instead of 450. | Looser, but it still tells. With lagging never detected, I ran it and it failed. |
| 73308043 | An idle subscriber has 31 s, not 1 s, to reopen its standby link. | The rule changed on purpose. A device that has just been edited keeps the 1 s, and the assertion is the same. |
| 0d67c71c | `ReactorTest` follows a longest round of 20 ms. | As strict: still 15 rounds, and still 7.5 ms on four cores. |
| 5445e5dd | `JsonLinesTest` follows a batch of 1,024 documents. | As strict. The cut still falls in the second batch. |
| e49997b5 | Four tests replay a history through `readVersions`. | As strict. That still merges the whole history, which `readAt` of the present no longer does. The other tests that call `readAt` compare with literal values. |
| 405ad37f | Cluster tests judge the status that they waited for. | As strict about the status, with the same limits. They no longer show that it holds for a second survey. |
| b36366e8 | A test of rotation calls the shared `rotate`. | The same steps. |
| a66e7641 | `QuotaStoriesTest` runs with every node scrubbing. | Stricter. |
| 496240af | `chaos` replays membership from the records held at a sync's end. | Stricter. It closes [the gap above](#the-checkers-race-in-7bce026b). |
| 86059aaa, 8e7074bd | Two thirds of the simulation's seeds make every part popular, and one third pace their pushes. | The checks are the same. A third of the seeds keep the defaults. |
| b343ce05 | Browser tests wait until an element takes a click. | No assertion changed. |
| 5fcb9490 | Three planted faults follow moved lines. | The same faults. |
| b0168765, 829c147a, 720040a9 | Set-up in three gateway tests, and two more bad maps. | As strict, and stricter. |
| 90b66001 | `timing/` shares its helpers, and times more calls. | No size is smaller. `head-office erasure` no longer prints a node's longest rewrite, nor a member's second sync. |
| b7def222 | [The Figures judge](figures-reports.md#an-exact-judge), which another reader judged. | Accepted. No story, seed or assertion went. Besides the two cases of undo, it is looser in one way: once a user leaves a sentence run on, it may be offered so for the rest of the story. |

## From 65d4d66a to 453997af

Someone who wrote none of it read the differences in existing tests, the simulation's checkers, `release/` and `.ci/`. `known-bugs/` was not read, nor every test that was only added, and no planted fault was run.

### Looser for no stated reason, and restored

| Check | What it would have let through | Now |
| --- | --- | --- |
| Five classes of merge stories, such as `SavedRowsTest` | They went back only as 0.5.0 does, by a class of the tests. Today's going back could have broken their rows, or hidden a correction. | They use the product's. Four that need a doubled text stay on 0.5.0's, and the story of a correction is retold on today's, which must offer it. Two run on both. |
| `release/mixed-fleet` | Its revoked tablet "reads nothing" had lost its control, so any unreadable file passed. No old tablet got a space that an upgraded device had founded. | Both are back. |
| `GenerationTest` | A restore that is confirmed with another cluster's operator key. | `BackupsTest` demands the refusal. |
| `SupervisorTest` | Another store being opened once the node's own has caught up. Only a restored one was tried. | Both, and its own must reopen. |

The product passes all four. But my first try put the tablet that is to erase into the new space too, and that failed: **after a raise, a 0.5.0 tablet that stays in another space does not obey `--erase`** until it is upgraded.
It erases only after a complete sync, which the other space's Level record prevents. With one space it erases, and that is the case that `mixed-fleet` tries.

### Looser, because a decision changed the behaviour

| Check | What changed | Decision |
| --- | --- | --- |
| `LostVotersTest`, and one wait in `RestoredKeysAndFoldersTest` | A new or wiped node needs vouchers. Beside one stopped node of three, the status now names `backup confirm`, after "start node 0". The final assertions are the same. | [Stores](store-identity.md) |
| `ProbationTest`, one of `BackupsTest` | The states "novice" and "empty for no known reason" are gone. | The same |
| `CallsTest`, `GenerationTest`, `RestoredClusterTest` | Generations are not joined, so the earlier one's decisions are lost, and a late node stays down. | [Founders](founders.md) |
| `DepartedTest` | An empty store no longer counts against a leaver. Four chosen cases replace its 54. | The same |
| `TinyHeapTest` | A true retry of a version that is too large is refused. The test now sends only a different edit. | [Retries](one-change-for-every-try.md) |
| `LateRetryTest` | Two equal edits with no id count twice, where they counted once. | The same |
| The date tests | A pause stores any whole date that shows. The other stories are retold in `DateFieldTest`. | [Dates](date-field.md) |
| `UnicodePropertyTest` | A class may have 100 properties, where six were refused. "Quick" means 60 s. | [Patterns](bugs/field-2-patterns-were-not-ecmascripts.md) |
| The simulation's `Ledger` | A bundle that shares a listed change may be redacted. In return none may lack a live change. | purge-8 |
| Stories with 0.4.0 or earlier, and three of the four runs of `mixed-fleet` | Those releases are refused. `mixed-fleet` also no longer demotes, or undoes an old deputy's removal. | [One release](one-earlier-release.md) |

### As strict, or stricter

- **`Freshness`** makes a space due again after a new grant. **`Witness`** starts its order anew only for a space that the device has erased.
- **`ResentEditStoriesTest`** keeps its 11 s, and silences a node that the device does not download from. No case bounds the wait for the one that it does.
- **`FormatLevelStoriesTest`** is new, and its seeded check has not changed since. Its one exception, a raise that a restore and a revocation lose together, is in the limits.
- **`FsyncNoteTest`, `ConfirmationTest`, `ColdStoriesTest` and `ListingsTest`** retell their stories, some in `StoreTrustTest`. `AtSeaTest` and `FiguresTest` keep every seed.
