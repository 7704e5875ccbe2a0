# cleat-3: More rollbacks leave no trace

**Found by** the tester of the fix of [signal-10](signal-10-a-retry-counted-twice-after-a-restore.md), and open under that id. A resent row also shows twice after a salvage that cuts the log, and after a return from a copy to the original folder. Neither changes the key file.
