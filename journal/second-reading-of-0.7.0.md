# Second readings of the checks that 0.7.0 changed

Each is by a reader who had not made the change. Since mended: the mixed fleet's lists, `isAwaitedAsNotary`, the two gaps in the reports' tests, the restore after a carried photo, and `Calm.editOnce`. The other gaps are open.

## Second reading: the changed tests of nodes

| Test, check or script | Verdict | What it now lets through |
| --- | --- | --- |
| `release/mixed-fleet`: `--only known` must list `busy-1` became `--only old-version` must not | **Weaker** | It passes if the list is empty or the command fails. Keep the former line beside it. |
| `release/mixed-fleet`: `merged` marks, `at-sea (0.6.0)`, the deleted "keeps none" | Stricter, or true only of 0.5.0 | Nothing |
| Simulation: `isAwaitedAsNotary` | **Weaker than the price** | It gives a dead notary up whenever fewer than two live, in every seed with moves. One of a set of two is enough to note, so a node that wrongly stalls there is rescued unseen. Also require `lacksNotaries()` and that too few are left to note. |
| Simulation: other losses are marked as safe | **Covers less** | Every loss used to be unsafe. Now only half of the outage seeds have one, so `StoreCensus` after an unsafe loss, and the new generation, meet no erasures. Draw `acceptsLosses` in all seeds with moves. |
| Simulation: `isAwaitedInVain` after an accepted loss | The stated price | It does not ask whether the waiting replica had to start afresh. |
| Simulation: serials from `firstSerial()`; the checks "lineage" and "admits a device" | Set-up; stricter | "lineage" is off once any node has left. |
| `FsyncNoteTest` (a copy has gone back) | Right for a copy | No test has a running node whose files' owner or mode is set again, which now counts the same (sounder-1, -2). |
| `NotaryStoriesTest` (now two) | As strict as the new rule allows | No story ends the wait by declaring the notaries lost. That works on real nodes. |
| `NotariesTest` (`oneOfThreeIsNeverEnough`, `aFirstSetDoesNotWaitForADeadNode`) | As strict | Nothing. The notary that has left moved to `TrustPropertyTest`. |
| `DependentsTest`, `RestorationTest`, `RestoredClusterTest`, `SyncFilesTest`, `TrustPropertyTest` | Stricter | Nothing |
| `GroupCommitTest`'s replaced case, with `LanesTest`'s new one | As strict: the old one asserted the bug | `LanesTest` supplies the weights itself, so neither shows that real replies are weighed. |
| `ProbationTest` (too old, for a novice) | As strict | Nothing. 0.6.0 never sets that flag. |
| `MoveStoriesTest`, `LostHistoryStoriesTest` | Set-up only | Nothing. Their generations now look like founded ones. |
| `StoredFormatsTest`, `ForkedHostTest`, `Replay` (no `last-fsync`) | Set-up only, and needed | Nothing, since unpacked or copied folders are copies. |
| The scripts of K4, ledger-22 and operator-1 | Right: they keep showing what is still open | Nothing |

## Second reading: the tests of changing hosts

| Test or script | Change | Verdict |
| --- | --- | --- |
| The script of chart-12 | Waits for `mirror moved` | Right, since the manual now has that step. But it ignores the result of the wait, so it passes if `mirror moved` never exits with 0, and the former host is never stopped. Demand the exit, then stop the former host and the mirror. |
| `RelocationStoriesTest.whatTheRevokerHadFromTheFormerHostKeepsItsEffect` | The revoker syncs first | **Weaker, and of necessity:** the old story cannot be told from ledger7-4 with a revocation. Saved work that only a shipmate's receipts prove is now held, so REV2 needs that exception. It no longer tests a former host's word at all, since the revoker has the work itself. It wants a companion in which the former host did get the revocation. That story fails with a mirror (pilot-3). |
| `LeftHostTest.moveUnnoticed` | Gives up on the former host | As strict. Its two users need an untold host, and keep their assertions. A new test covers the telling. |
| `LeftHostTest.aDeviceThatMissedTheLastMoveSignsAboveIt` | New, then rewritten | It covers only a target that has the earlier notices. An empty target still ties (pilot-4). |
| `DamagedMirrorTest` | Leaves out the manual's new `mirror run` | As strict: it is the story that it was. If the manual's line changes, the replacement does nothing and the mirror may mend in the tablet's place, unnoticed. |
| `LeavingTest` | Runs `mirror moved` | Stricter. It saves nothing between founding and move, so it checks the command's words and not the tail. |
| The simulation's `Relocation` | Founds, signs, tells and admits at separate times; checks the close | Stricter. `hasNotice` rightly keeps an ack of no notice from counting as a close. It makes one move in a storm, so it cannot see pilot-1 or pilot-2. |
| `MirrorClaims.demandAll` | Waits for the hand-over | Stricter. It passes if the mirror has heard of no move, and goes by the words "new cluster" in a message, so a rewording would switch it off. |
| `SimulationTest` | Demands "former cluster closed" | Stricter. |

## Second reading: the mirror's checks, and the simulation's refutation

| What changed | Verdict | What it lets through |
| --- | --- | --- |
| `Server.caughtUp` ends a refutation at once | Accepted. It hides no wait that could be found. | The model is a little early. A real node notes it when next asked (status, readiness, a vouch), at a clean stop, or at its check every 5 s. Measured: 0.3, 0.4 and 1.2 s after "voting in all". It also wants the charter's generation, which the model does not ask. So the model cannot show a crash in that gap. On real nodes, one that was killed there, with `own-store` still DAMAGED and a peer dead, resumed and saved an edit, twice. After a reboot with a peer dead it waited though it was WHOLE, so the gap is not the cause of that. The two seeds were not rerun for this reading. |
| `MirrorLogTest.afterACrashFoundingRefuses...` is replaced | As strict, for the new behaviour. It still proves that no segment is cut and that a stale `status.json` is not believed, and now founds without `data.damaged/` too. | "All that follows is kept" rests on the founding's own count of 1 to 3 lacking objects. No device reads the founded cluster. |
| The script of field7-2 waits by the mirror's clock | The change is sound: only the set-up differs. | Its mirror is stopped, which now gives 75 by itself. So it would pass with no clock check at all. `MirrorCurrencyTest` covers the mirror's side of that, but not the command's. |
| The extra script of ledger7-9 | Stricter than the original. | It asks the plan, and not the disk, so listed bytes that stayed would pass. By hand, the mirror's segments did shrink to the one photo that was kept. |
| `MirrorHost` gets a clock offset and a switch for the scrub | Unchanged by default. | Nothing. |
| `MirrorClaims.demandSalvageOfAll` is new | Only adds. | It salvages with an empty revocation list, and compares items but no dates. So it misses that a rebuilt store keeps a thief's late edits (astern-1). |

## Second reading: the tests changed for "is it saved?"

Read from the diffs; the tests were not run. No change hides a failure. Three leave a gap.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `StorageControlTest.aShipmateTakesTheText...` | A shipmate's photo with receipts must be `SAVED`, and its unsent report `ON_DEVICE` | Right under the new rule, and more exact. **Gap:** the photo is not downloaded, and no restore follows, so it lets through a carried photo that stays saved after a restore (tally8-1). |
| `StorageControlTest` (six calls), `BackgroundSyncTest` | Free `withoutSync()` | As strict: that is the old call. The default has a test of its own. |
| Chaos `Frugal` | Frees `withoutSync()` | As strict. **Gap:** so the default, which syncs first, never runs under faults. It should draw either. |
| `FullDiskTest`, `FullDiskFreeingTest` | None, but their `freeStorage()` now syncs first | **Gap:** one has a single space, and the other no cluster. Neither sees freeing refused because another space cannot be downloaded (tally8-5). |
| `LooseFilesTest`, `SalvagedWorkTest`, `timing/Photos` | Evict by the new call | As strict. Without it they would prove nothing. |
| `setBudget` in `LastCopy`, `Photo`, `StuckPhoto` and `RelocationStoriesTest`; `JoinPropertyTest` | Trim after setting the budget | As strict. `norDoesOneThatHasNotHeard` covers the path with no trim. |
| `LastCopyStoriesTest.aTabletThatHasHeardOfTheRestore...` | Through that helper | As strict. A meeting no longer evicts at all, so its shipmate's case adds little. |
| `LastCopyStoriesTest.aSlowSyncIsNotCurrent...` | New in this release, then staged by frames and not by time | Same assertions on the result. |
| `ComebackStoriesTest.typingWithNoNetwork...` | Types just after a thorough attempt | Acceptable: the bounds are the same. It no longer covers typing during such an attempt, where the upper bound should still hold. |
| `ReceiptStoriesTest.aSyncWithNothingNew...` | Up to two syncs before the judged one | Acceptable: it is bounded, and none may ask for a receipt. It lets through receipts that are sent unasked in those two. The comment of `record()` now stands over `listsAny`. |
| `SalvageTest.aFileOutlivesTheDevicesKeys` | Also attaches by a sync's step, and counts the file | Stricter. The new `aShipmatesFileOutlivesItsRottenBundle` has only a removal that is known before the salvage, and no author who syncs later (tally8-2, -6). |
| `HeldCopiesTest`, `UpheldWorkTest`, `JoinClaims`, `JoinPropertyTest`'s count | Follow a constructor and a moved method | The same. |
| Five planted faults | Follow the code that they patch | The same faults. |
| `GroupCommitTest.aShardStopsPilingUp...` | Replaced by `aShardNeverFsyncsByItself...` | The behaviour was reversed on purpose. The bound on what waits has moved to `aDiskOrANotaryThatHangs...`. |
| `StoreTest`, `LanesTest`, `ColdStoriesTest` | Follow constructors | The same. |

## Second reading: the tests and scripts that 446bf575f changed

| Test or script | Change | Verdict |
| --- | --- | --- |
| `StandardFormsTest` | Asserts that the space is missed after `follow`, then marks it as read | As strict. It checks the number of misses, not the reason. |
| `FailedCallTest` | Marks the space as read before it writes `later` | As strict about failed calls that the mark does not touch. But the mark also deletes the rows `FREED_HEADS`, `FREED_OWN_BUNDLE` and `BEHIND`, so the write and the sync file no longer meet what a failed freeing left in those. Editing an existing report before the mark would keep that. |
| `AbandonedUploadTest` | Marks the freed space as read before its last edit | As strict: the refusal and the count of parts come before the mark. |
| These three together | | They showed that a tablet can start work after `follow` with no cluster. That is now refused, even after a meeting with a whole shipmate (berth8-1). |
| `JoiningPageTest` | Its made-up state knows all documents | Right. It names no document, so any meeting ends the joining. The page beside a shipmate who cannot end it is not tested here. |
| `SignOffTest`, `CatchingUpTest`, `JoiningTest` | Only additions | Nothing is weaker. |
| `JoinStoriesTest` | Its set-up moved to `LongHistory` | The same, line for line. |
| `Witness` | The newest reports are due as of completion | Stricter. It judges only syncs that complete, so it cannot see one that no longer does (berth8-2). |
| `JoinClaims` | A warning excuses only with a refusal | Stricter, slightly: the warning and the refusal both come from `Holding`. "Could not get its latest" still excuses anything, so a device that marked every report stale would pass. |
| `SignOffClaims` | Order counts | Stricter. |
| `JoinPropertyTest` | New checks and a new run | Stricter. `checkNoNameIsFreed` takes any warning for a refusal, tries no write, and looks at a name only in the step in which it is forgotten. |
| The script of gangway-16 | Nodes of 0.6.0 until the store is built | As strict: the verdict and the control are the same. The joiner now runs 0.6.0 too, which only makes the file. Any text on the query's stderr counts as the warning, as before, and "Indexing" may now be such a text; the export's status still decides. |
| `random-joining.py` | Two exceptions are gone | Stricter. Any warning still excuses a joiner's report. |

## Second reading: the tests that the fixes to reports changed

No script was changed, and no test deleted.

| Test | Change | Verdict |
| --- | --- | --- |
| `FormRulesTest.numbersAreComparedByValue` | Parses as a published form is | As strict. Its rules name keys that are no fields, which publishing now refuses. The assertions are the same. |
| `FormRulesTest.aTableThatIsLeftOutSetsOffNoRule` | The same, for all its cases | As strict about checking. It no longer shows that its rules can be published, also those that name no stray key. |
| `SurveyFormsTest.theIssuedFileLeavesSkippedSectionsOutAndVerifies` | Uses the survey without its internal mark | Right for the whole file, but weaker for the copy. With no mark the copy is made by subtraction, so skipped sections are no longer checked here in the copy that the shipped survey gives, which is built from public fields. Run the copy's half on both forms. |
| `CarryOverTest.aMarkOrKeyThatIsNoFieldsIsRefused` | Renamed, with four more cases | Stricter. |
| `MisreadSheetsTest.twoExportsMayBeJoined` (new) | | Weaker than its name. Its cells are unquoted, and an export's never are. Two real exports give a junk row (scribe-4). |

## Second reading of the tests that the fixes to rights changed

| Test | Change | Verdict |
| --- | --- | --- |
| `AdministratorsApartTest.afterRandomWorkApart…` | The model has the rule for clashes. | As strict: the same seeds and rounds, and still exactly the right notices, now with one for each clash. It has no teams, which `RivalRostersPropertyTest` covers. |
| cli `InvitationTest` | The cut link comes by standard input, and a link as an argument is refused. | Stricter. Neither may leave a folder. |
| `FleetStatusStoriesTest.list` | It calls the reader's new overload. | Stricter: it has the same entries and gaps, and now the warning of lost statuses, by the product's own path. |
| `InvitedTest` | Applying the roster became a method. | No assertion changed. |
| `FormerMemberStoriesTest` (new) | The check of P4 for missing items is off for one sync. | Justified, since a suspended device may not read the space. That sync must still be up to date, the next line shows that the device heard, and the check is on for the sync that matters. It is wider than it need be: for that sync it excuses any missing item, in any space. |

Two gaps in the new tests:

- Every tablet in `FormerMemberStoriesTest` is in the space for the first time. With an earlier removal, keel-3 and keel-7 still show (bailiff-1, bailiff-2).
- No test catches a twin that has more grants and less work, or whose work is still at sea (bailiff-3, bailiff-4).

No script was changed.

## Second reading: disputed text, and the later fixes

This is from reading alone: nothing was run. The rule that chooses a side (`ShownSides`, `LiveTyping`) was not read.

| Test or check | Verdict | What it lets through, and the remedy |
| --- | --- | --- |
| `Calm.editOnce` | Too loose | It excuses any `BlindrelayException` in any space that is behind, an unfollowed one too. Missing items still fail later, but the calm never asks that the space stop being behind. Match the refusal's words, and edit again after convergence. |
| `SignOffTest`, `NothingInternalTest`: `overwrite` for `put` | Right | The assertions stand. |
| `TracesTest`, at 0.6 | Too loose | Only the two typists need 0.6. The traces of one author no longer run here at the level of a new organization. Run those at 0.7. |
| `SeenVersionTest`, four at 0.6 | Too loose | Their promises hold at 0.7 too. Above all, random old versions through snapshots and restarts must converge there, where a snapshot stores a reading. Only the count of 60 needs 0.6. Add twins at 0.7. |
| `SeenVersionPropertyTest` | Stricter at 0.6, weak at 0.7 | At 0.7 it checks each edit's base, agreement and the counter. Typing that all devices lose alike passes. Demand that each character which nobody erased shows or is on offer. |
| `UndoBesideOtherWorkTest` (two), `OwnPastTest.soItDoesAmongUndosAndRowsThatShift`, at 0.6 | Right for 0.6, a gap at 0.7 | Undo's rules changed at 0.7, and these no longer try it there: typing in a conflict beside an undo, an admitted undo, the history's marks. Add twins. |
| `LocalApiTest` | Slightly loose | `"hull is sound` lacks its closing quote, so a tail passes. Compare `/notes` exactly. |
| `TypingTogetherTest` | One stricter, one slightly loose | The test of the outage checks what is on offer, and no longer what the field reads. Demand one of the two wordings. |
| `NothingInventedTest` | Right | It could also demand that the unsettled text is one author's, and that the merge is last. |
| `MergingTest` (emoji) | Slightly loose | The exact merge is still demanded, but the reading before the choice need only agree. Demand one author's. |
| `DisputedTextPageTest`, `FormatLevelStoriesTest` | Stricter | |
| The script of ledger7-5 | Right, but for one gap | Any failure of signing or issuing counts as the refusal, and 0.6.0 need not have signed. Match "nobody wrote". |
| `NothingInternalTest` (overwritten note), `MisreadSheetsTest`, `SurveyFormsTest`, `FormRulesTest` | Stricter | |
| `Relocation.checkClosed`, `World.hostOf`, `MoveTailTest.isFinished` | Right; the last is stricter | Each move watches the servers that it closed. |
| `StorageControlTest` | Right | It is 0.6.0's again. It could name the status, as any but `SAVED` passes. |
| `Moves.isAwaitedAsNotary` (90c8793df) | Stricter | Fewer dead notaries are given up. |
| `release/mixed-fleet`, `FsyncNoteTest`, `LostSafelyTest`, `BackupsTest` | Stricter; the last is as before | |

### Leads, not reproduced

1. **The page's "Meanwhile" can quote a text that nobody wrote.** `#meanwhile` in `entry.js` drops a text conflict's first value as "the merge". At 0.7 that is an author's wording, and the merge is last. If the shipmate's 8 shows and the typist has 9, it skips both and quotes the mix. Filter by `merged`.
2. **Some readers still ask `conflicts()`, not `disputed()`.** At 0.5, `DocCommand.presentValue` prints a hold's mix with no warning, and `ReportRoutes.amendments` does not mark it. The `undecided` filter in `QueryRoutes` asks `conflicts()` too, while its rows are marked by `disputed()`.
