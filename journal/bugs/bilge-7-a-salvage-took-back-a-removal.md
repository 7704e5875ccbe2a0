# bilge-7: a salvage took back a colleague's saved removal

**Found** by the tester of devices' storage. A courier delivered `/seaworthy`, and the office removed it. An earlier bundle rotted on the tablet, and after a salvage and a sync the field was back, with no conflict.

**Cause.** The fix of hatch-2 took a sealed `set` as safe to repeat. The copy has a new id, which the removal does not reach. A detached file came back in the same way.

**Fix.** No sealed edit is made again. It is spelled out, and so is an unsealed removal behind a lost bundle, which would miss what comes back with that bundle.
A file cannot be spelled out, so `WaitingFiles` keeps it until a complete sync has shown whether its edit was saved. If not, `SyncRun` attaches it and syncs again. The budget does not evict it meanwhile.

**Cost.** Sealed fields that nobody had must be entered by hand. Such a file cannot be read, or given to a shipmate, before that sync.

**Left.** If only a shipmate had the edit, and detaches the file before it has seen the copy, the copy stays. No device can know of that, and the other choice loses the file.

**Tests.** `RandomSalvageTest`, `SalvageTest.aRemovalOfWhatMayComeBackIsSpelledOut` and `SalvagedWorkTest.oneSyncSavesAFileThatWaitedForItWhateverTheBudget`.
