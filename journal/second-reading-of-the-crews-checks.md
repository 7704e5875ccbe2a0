# A second reading of the checks that the crew, joining and outages changed

Someone who wrote none of the changes read the tests, checkers, limits and known-bug scripts that lost or changed lines after 67087f75. Nothing was built or run. Planted patches were tried with `git apply --check` only.

The reading covers main up to 2aa91dda, and five changes before they landed: notaries, one tablet's round trips, stopped partitions, joining's fixes and the carrier's tuning. Those are marked *. Later edits were not read, nor were the changes to the fleet simulator's links and reports, or to the simulation's `Line`.

## Looser without cause

| Test | What it lost | What would mend it |
| --- | --- | --- |
| `CarrierStoriesTest`, failing and lying carriers * | The baseline gained a round trip. All 19 cases now allow 2 s and three round trips, where two are required. The allowance had jitter in it already. | Take it out, and compare medians if the baseline is noisy. Or publish the miss. |
| `CrewStoriesTest.andIfOneDiesWhileTheyWaitForEachOther` * | The ship's whole upload had to be under 1.5 times its distinct bytes. Now only what is sent after the kill is bounded, at 1.0 times. What was queued before it is not counted. | Keep both bounds, if need be allowing for the measured bytes lost with the node. |
| `FenceStoriesTest.afterAPowerCutTwoReplicasWaitUntilTheOperatorVouches` * | Both replicas had to report `UNVOUCHED`, by which the status names the command. Now they must only not vote, until the vouch. | Assert the state that they now report. |
| `CrewStoriesTest`, the shared set-up | The older stories have 3,600 s where they had 900, which is the only bound on time in two of them. Their scrub is off. | Give both only to the new stories of thin links. |
| `SnapshotsTest.aFetchedSnapshotThatARemovalOutdatesIsMissedUntilTheNextSync` | Twice, "exactly one warning" became "some warning". | Name the exact warnings. |
| Planted `bulk-gets-no-receipts`, `removal-needs-its-heads` | They have not applied since joining landed. | Refresh them. |
| Planted `any-disk-resumes` *, `up-to-date-with-unacked-edits` *, `background-never-retries` * | The notaries break the first, and stopped partitions the other two. | Refresh them. |

Five more planted patches did not apply at 67087f75 either: `attachments-left-out-in-silence`, `feed-misses-statuses`, `spaces-left-out-in-silence`, `roster-removes-nobody` and `saved-without-its-photos`.

Since then the older crew stories have their scrub and their 900 s again, `SnapshotsTest` names its warnings, and those planted patches apply. The notaries were not taken.
The carrier's third round trip is gone too, and the total upload when the reserving replica dies has its bound again. Its excess came from the simulation's hasty scrub: without that, 24 runs took 1.02 to 1.39 times the distinct bytes, and with it up to 11.

One later change had its own second reader, who found it sound: after a sync of access records alone, the simulation no longer demands an edit whose past is not on the disk. P2 forbids showing that.

## Looser, or reversed, because the behaviour was ordered to change

| Test | Change | The order, and what is left unchecked |
| --- | --- | --- |
| The simulation's `Witness`, for joining | P4, "no loss unnoticed" and "all that is held is saved" leave out the content of a space that is being joined. Access records and own edits are still checked, and so is a new rule for acks. | Newest documents first. The checker asks the device whether it is joining, and not whether the result says so; only stories check that. Its P4 does not cover documents that came ahead. |
| `SnapshotsTest`, a short fetched document | It outlasts a removal and takes edits. The old story is retold with a snapshot. | A whole document can be edited. |
| `RestoredClusterTest`, three nodes off for a day *; `DiskAgeTest`, deleted * | They must serve, where they had to wait. | No timer vouches for a disk. Known bug K4 is wider for it. |
| `FsyncNoteTest`, an earlier release's start, deleted * | Nothing reads `last-run` now. `anOlderStoreTakesNoVouchButItsOwnDoes` still checks the older store. | The same. |
| The script of ledger-9, deleted * | Fixed. | Wrong clocks must not stop a cluster. The test that replaces it only writes an old date in a file that nothing reads. It moves no clock, as the script did. |
| `FenceStoriesTest.aTwinThatHearsOfNoPeerLearnsFromTheMapThatItWasReplaced` * | It uses an older copy. | Notaries prove an exact copy. `NotaryStoriesTest` demands that its twin signs nothing, but that it exits only once the network is mended. |
| `BackgroundStoriesTest`, after a failure * | Still no frame for 55 s. Then an edit must be saved within 1 s. | An edit ends the back-off. |

## As strict, or stricter

| Test | Change |
| --- | --- |
| The simulation's package `check` | Unchanged. |
| `SimulationTest`, `Simulation` | No seed was dropped. Crews and stopped partitions * have new ranges, and more counts are demanded *. New faults and joining change what old seeds draw, so a seed kept for a past bug may no longer meet it. |
| `Witness` and `ReceiptPairs`, for carriers | An ack still needs two agreeing receipts. They may have come through a carrier. |
| `Witness`, for stopped partitions * | It also checks results that are complete but for named spaces. Other results are checked as before. |
| The simulation's `Tablet`, `Disk`, `DeviceFaults`, `FenceFaults` *, `Server` * | The ledger hears of items first, there are more faults, and a refuted disk takes no vouch. |
| `SyncFilesTest`, a removed device's file | It had expected the receipt to count, which was the bug. It now demands a warning and "not saved", in three cases. |
| `LateWorkStoriesTest.aReplicaDatesNothingByRottenCopies` * | It tells the checker of the rot that it makes. That switches off the false-alarm check, as in any storm with rot. The test was wrong without it, and its assertions are the same. |
| `Chaos.search` * | It no longer repeats a clean search. A file that vanishes counts as a find, so one whole clean search is still needed. |
| `FenceStoriesTest.nodesKeepFencesInTheirFilesAndDevicesAreSentNone` * | An empty disk, so that the node still registers. The same assertions. |
| `JoinStoriesTest`, a revoked author * | Reading must now be refused too, with a warning. |
| `GrantStoriesTest` * | An expected failure became an assertion. |
| `StoreTrustTest` | The mark `restored` must now stay in exactly the states where 0.5.0 needs it. Other marks must still go. |
| `LooseFilesTest`, `ErasureStoriesTest`, `ReplayedQueueTest`, `WebAppTest`, `UnsentWorkTest` | Set-up, a wait for the field, or a new mode. The same assertions. |
| `FleetRunTest`, `SamplesTest`, `GroupCommitTest` * | More assertions. |
| `DesugarerTest`, `R8Test`, `BehindStoriesTest`, `RunCheckTest`, `LanesTest` *, `SyncRunTest` *, `UndoBesideOtherWorkTest` *, and helpers | Names, imports and arguments. |
| The scripts of rudder-5 and strake-5, deleted | Retold in `RemovedOnlineStoriesTest`, `FormatLevelStoriesTest` and `HeldMixesTest`. Strake-5 remains below format level 0.6, which a story asserts. Nine of 30,000 random stories still show it, and no script does. |
| The script of ledger-25 * | Its snapshot is later, since the old case is fixed. It is still expected to fail. |
| Planted patches that were refreshed | The same faults. |
| `.ci/run`, `docs/limits.md` | The APK is built beside the last scripts and awaited. Two links moved. |

## New, but wider than the requirement

`CarrierStoriesTest` allows two more round trips for a carrier whose link stalls in mid-sync, and seven and a half more for one that feigns work. The requirement is 2 s and two round trips for any bad carrier, so these were misses. [Both allowances are gone](carrier.md#a-bad-carriers-cost).
