# stores-2 and stores-3: the note of the last fsync lapsed

**Found** as leads by a reader of `FsyncNote`. Both were shown by unit tests only. Without the note, an older store takes a vouch and displaces backups.

| Bug | Cause | Fix | Test in `FsyncNoteTest`, which failed before |
| --- | --- | --- | --- |
| stores-2 | Each run blanked the note, since its first fsync replaces the row that proves the last run's. A run whose disk failed before that fsync left no note. | The run copies that proof to a second row, and the note stays. | `runsWhoseFirstFsyncsAreNeverNotedLeaveTheNoteInForce` |
| stores-3 | One failed write deleted the note until the store was next opened. | The next fsync tries again, and then one in 64. | `aNoteThatCouldNotBeWrittenIsGoneUntilItCanBe` |

**Cost.** One small row at each start.

**Two more leads were left.** A departed node's old copy exits with an error, as the manual says of any restored node that has left: it may be needed. And `backup confirm` cannot name a stopped store that has no mark, such as an idle or old one. Those nodes wait until it is run again while they run, which loses nothing.
