# cleat-3: More rollbacks leave no trace

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

**Found by** the tester of the fix of [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md). A resent row showed twice after three kinds of rollback. Each left a trace that nothing read:

| Rollback | What shows it now |
| --- | --- |
| A salvage cuts the log | The salvage makes the folder a copy, with a new name. |
| A backup by 0.4.0 is restored | Its key file's time of writing lies before its last change. |
| A return from a copy to the original | The version has the mark of a copy that had not synced. |

**With no trace,** only the merge can help. Twins now need the same depth in place of the same dependencies, so an increment counts once whatever was made twice before it. A row or text still shows twice, as a conflict.

**No rule for the writer can end that,** and it stays open as signal-10. After a rollback of the whole disk, the second try meets the very state that the first met. To refuse one is to refuse both, and so every edit with an id at sea.
Taking each start for a restore fails likewise: after a kill at sea, no write could be sent again. Merging the two rows has not been built; signal-10 has the three designs.

**Rejected.** Taking every folder of 0.4.0 for a copy would refuse the waiting edits of each tablet that is upgraded at sea.

**Tests,** which failed before: `DeviceFolderTest.soDoesAFolderWhoseLogASalvageHasCut` and `anEarlierReleasesFolderIsACopyIfItsKeyFileGotOldTimes`, `LateRetryTest.norDoesTheFirstFolderIfACopyNamedTheVersion`,
and `TwinsTest.anIncrementCountsOnceAfterAnyWriteThatWasMadeTwice`. A random test there merges twins with different pasts in every order.
`RolledBackFoldersTest` takes each of the three rollbacks through a sync with a cluster, and finds the row once.

**Cost.** Those writes wait for a sync. A caller that gives one id to equal increments of two concurrent versions of one depth had them counted once, until [marlin-1](marlin-1-two-increments-with-one-id-counted-once.md).
