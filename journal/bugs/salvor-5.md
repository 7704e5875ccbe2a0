# salvor-5: after a restore a courier saves nothing, and the ship is not told

Status: fixed.

**Found** by a tester, with `salvor-5-after-a-restore-a-courier-saves-nothing-and-the-ship-is-not-told.py`. A restore loses a ship's last report. All its later work builds on that, so every courier is refused. The ship hears "No new edit", and calls the lost report saved.

**Cause.** A file of receipts had only acks. Its map has no generation, and the ship heard of one only from an ack.

**Fix.** The map's frame also has the generation, and the ids that refused work builds on and that the file lacks. It is an optional field, since 0.6.0 refuses a whole file for one unknown frame. The ship says once that the cluster was restored, deletes nothing until it has synced, and puts delivered photos into its files again. It doubts each lacked item with its past, the newest 1,024 of a space, so its next file has those.

Doubting only the named items would take one voyage for each lost bundle. Doubting the whole past would put years into an outbox that is read whole. The cluster cannot say how far back its loss goes, since a courier may not read.

**Test.** `RestoredNodesTest.aCourierTellsAShipWhatTheRestoreLostAndItsNextFileHasThat`.

**Cost.** Some older reports that the cluster still has show as unsaved until the ship syncs. Nobody signs this news, so a dishonest courier can cause that too. A lost photo, or lost work that nothing new builds on, still shows as saved until a sync, after the one warning. A courier on 0.6.0 carries no such news.
