# cabin-1: two power cuts in a row shut a sound device

Status: fixed. It came with the fix of [device-13](device-13-old-pages-over-a-newer-file.md).

Found by the tester of the newest device fixes, whose random load hit it unprompted. SQLite does not fsync the truncation of a log, so a torn log can come back beside a file that already has its commits.
My new rule took that for rot, and asked for a salvage. I had known that nothing is lost in that state, and refused only because salvage already cut logs.

**Fix.** Opening fsyncs the file and drops such a log.

Test: `LogFileTest.rotInALogThatWasCheckpointed…` now demands that the store just opens, and I saw that fail first.
