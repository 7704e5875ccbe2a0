# Checking 0.4.0 against earlier bugs and earlier data

A release must bring back no fixed bug, and must open all that earlier releases stored. I checked both, and wrote none of the product's code.
I found no loss, and no false value that lacks a conflict. One cost and one wait remain, and the limits state both.

## The scripts of earlier bugs

Earlier testers left 200 scripts, which are not in this repository. In a run that was not my own, 175 held. Of the other 25, 14 were known to fail at 0.3.0.
I judged the other 11, and the two of the 14 that this release claims to fix. I ran mended copies at 05343073, or 66b730e4 for K33. For hull-2, hull-4 and the idle sync I read the first run's output.

### Outdated by the new undo

These scripts expect a device to correct an undo by itself once other work arrives. Now [an undo is an ordinary edit](undo.md), which is refused or raises a conflict.
My test for each was that all work shows or is offered, and that a value which nobody wrote never shows without a conflict.

| Script | What happens now | Replacement |
| --- | --- | --- |
| `undo-not-completed-after-admission` | `Bow soundsound` shows, and a conflict offers `Bow sound`. A second has the undo's 12 beside the admitted 9. | `UndoBesideOtherWorkTest.aWordThatAnAdmittedUndoAlsoBroughtBackIsOfferedOnce` |
| K28 | The report is deleted, and a conflict offers just the shipmate's part. `doc get` and `doc list` say so; `sync` and `status` do not. | New: `UndoCasesTest.aShipmatesWorkInADocumentWhoseCreationIsUndoneIsOffered` |
| K27, the row | It shows twice, and each copy is a conflict. Once one is removed, the other stays. | New: `UndoCasesTest.aRowThatBothBroughtBackSurvivesWhenEachRemovesOneCopy`, in which two devices also remove different copies |
| hull-2 | The row is back with its first figure, 125, and a conflict offers it with 9. | `UndoCasesTest.aFigureThatWasTypedInARowThatAnUndoRestoredIsOfferedAsTyped` |
| hull-4 | It stops in its set-up. `Very Fit to sail` shows, and a conflict offers `Very Unsafe` and `Fit to sail`. | `UndoCasesTest.anUnrelatedUndoLeavesATextThatWasUndoneBesideTyping` |
| `undos-never-completed-after-a-snapshot` | The undos of the disputed edits are refused, and change nothing. The two undos in the text double a word, and a conflict offers it once, also after the snapshot. | `UndoBesideOtherWorkTest.undosThatLieInSnapshotsMergeLikeAnyEdits` |
| `undo-of-resolve-leaves-a-fragment` | The undo of the choice is refused, and the finding stays whole. | New: `UndoCasesTest.aChoiceOfARowWhoseInsertionWasUndoneBringsItWholeAndIsNotUndone` |

The new rule has a price: a program that reads a value and ignores its conflicts can get a mix such as `Very Fit to sail`.

### Outdated in their set-up

Each of these holds once it is mended, with its verdict unchanged.

| Script | Why it failed, and the mend | Test here |
| --- | --- | --- |
| K15 | It reboots a node within seconds of another's death. I made it wait for the fence, which took 23 s. **So K15 is fixed only in part:** the script as written still shows a real wait, which [cannot be avoided](bugs/k15-reboot-beside-a-dead-node.md). | `FenceStoriesTest.besideAFenceAReplicaComesBackFromAnyDiskWithAllThatWasSaved` |
| `restored-cluster-splits-over-its-map-for-good` | The map had not split: all four nodes had one version. The cluster waited for an administrator, so I added `--administrator` and that device's syncs. | `RestoredClusterTest.noMapOfTheLostClusterDisturbsTheRestoredOneAndALaterNodeStillJoinsIt` |
| K33 | An internal class had moved. The quota, which stands in for a lost link, now also comes back, so I set `device_quota_bytes_per_day` to 0. | `HostileMemberTest.anEditNeedsEveryBundleOfItsPastHoweverManyAreUnrelated` |
| K35 | The same class had moved. | No rule has changed. |
| `missed-scrapes-silence-backup-alert` | It only lacked `promtool`. I used that of Prometheus 2.42. | `AlertsTest.aNodeWithNoRecordOfABackupRaisesOneThoughScrapesFail` |

### Still true in part

`unfollowing-makes-syncs-dearer` wants an idle sync to cost at most 1.2 times as much once 100 spaces are unfollowed or freed. It fails at 0.3.0 too.

| Bytes of an idle sync | Followed | Unfollowed | Freed |
| --- | --: | --: | --: |
| 0.3.0 | 19,560 | 85,797 | 38,119 |
| 0.4.0, not my own run | 8,390 | 8,436 | 18,476 |

Unfollowing is fixed (`ManySpacesStoriesTest.anUnfollowedSpaceCostsNoMoreAndItsLossIsStillNoticed`). Freeing still costs 2.2 times as much, which is the 100 bytes a space that the limits name.

## What earlier releases stored

Each of 0.1.0, 0.2.0 and 0.3.0 made a fresh cluster of three with seven devices. It had attachments from 0 bytes to 3 MB, a conflict, undos and a redo, a deleted document, held edits with a photo, and unsent work.
At ac3fdd46 I compared 0.4.0's export with the earlier release's own, attachments included. All were equal:

- on the upgraded devices, offline, where the conflicts, the held bundles and the history's length were the same too;
- on a new device that read the upgraded nodes, and in a second run, three nodes that were restored from the earlier release's backups;
- after `file read` and `file deliver` of its sync files, and `import` of its export;
- after the unsent work had gone up.

Its exported history passed `doc verify`, and its held edit and photo could be admitted. My one false alarm was a history that did not verify, because my script had read that binary file as text.

`StoredFormatsTest` now has 0.4.0's archive, of 2.2 MB. A second space in it has a form, a sign-off with an amendment, a preview, an undo, a person in a team, and an erasure. It has no fence and no cold tier.
The test also passes with the clock 40 days ahead or 300 days behind, which matters now that a cluster waits after a day switched off.

## An upgrade under load

Four nodes went from 0.3.0 to 66b730e4, one at a time, and one of them by `kill -9`. Then one was killed, and stayed dead until it was fenced.
Meanwhile three tablets on 0.3.0 wrote to 12 spaces, with a photo on every 20th document. After each sync, each compared the values and photos of all that was acked before it began.

All 5,365 syncs were up to date, and none lacked an acked edit. New tablets of both releases then read all 5,365. A second run, to ac3fdd46, gave the same for 4,789.
Once a member had 0.4.0, a tablet on 0.3.0 was told to upgrade, and still saved an edit and a photo. `release/mixed-fleet` passed from 0.3.0 too.

## A fresh clone

At 66b730e4, `demo` ran to its end, and `demo --app` showed both tablets in Chromium and cleaned up when it was stopped. The tutorial printed what it says; I changed only its ports.

One thing in it can mislead. `doc history --values` showed the deck tablet changing `"pass"` to `"detain"`, though that tablet had seen only `"open"`. The value before is that of the listing, not the author's.
Only the Javadoc said so, and the guide to commands now does too.
