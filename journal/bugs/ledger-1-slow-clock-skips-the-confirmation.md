# ledger-1: a slow clock let two restored replicas vote unconfirmed

Status: fixed.

**Found by** the tester of the project's own record, who also wrote the script.

**How it showed.** A cluster had been confirmed once. Two nodes were later restored while their clocks
were two days behind. They voted unasked, and a reader was told "up to date" without an acked edit.

**Cause.** The restore's mark held only the time, and any confirmation with a later time covered it.

**Fix.** Each restore or loss gives the store a random name, and a store with no mark gets one at each start. Nodes tell theirs in a survey.
A confirmation lists the names that it found, and covers nothing else. Its time is kept for nodes of 0.4.0, and to choose between two confirmations that meet.

**What failed.** A first draft had the mark name the confirmation that the folder already held. That passed the script, but left the clocks to decide
whenever the folder was lost and the backup was older than the confirmation.

**Test.** `ConfirmationTest.itCoversNoLaterRestoreWhateverTheClocksSay` is the case that the draft missed.

**Cost.** A node on another host is covered only if it runs when the command does. A confirmation by 0.4.0 covers no upgraded node, so finish a restore before upgrading, or confirm again.
