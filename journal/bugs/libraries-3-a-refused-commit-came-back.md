# A refused write took effect after a restart

Status: fixed.

Found by the tester of the libraries. One fsync of `store.db-wal` failed during a delete. The API refused
it, and a read still gave the report. After a restart the report was deleted, for shipmates too.

SQLite writes all of a commit's frames and then fsyncs. When that fails it forgets them in memory, but
they stay in the log with good checksums, and the next opening recovers them.

Both engines now commit a small write at once, which lands on the first of those frames and breaks their
chain of checksums. Truncating the log was the other choice; it needs a whole checkpoint on a disk that
has just failed. If the small commit fails too, nobody can know what the disk holds. The call then throws
`UnknownOutcomeException`, which the local API answers with 503 `unknown_outcome`, and the next commit
that succeeds settles it. A commit that fails for want of room has not written its last frame, so it
stays a plain refusal.

Cost: one more fsync after a failed one.

Test: `FailedCommitTest`. Java cannot make SQLite's fsync fail, so it puts real frames into the log, taken
from a copy of the store, and fails the commit in the driver.

Android's `FailedCommitTest` came later. It fails the commit in a shadow of `SQLiteDatabase`, and demands that the log is written to before the caller hears of
it, and an unknown outcome if that fails too. Both cases failed with the second commit taken out. It plants no frames, so it shows less than the desktop's.
