# A backup copied over a folder gave "up to date" without saved work

Status: fixed.

Found by the tester of tablets. The app was stopped, an older copy of the folder was copied over it, and the
device then said "up to date" while a report showed an old verdict. The script depends on timing: it did
not show the bug in the one run made before the fix.

## Cause

The app left `store.db-wal` even at a normal stop. A closed device's backup has no log, so the newer log
stayed, and SQLite replayed it onto the older file. Nothing in its format ties a log to a file. The log had
the newest cursors, but not the pages that were checkpointed in between.

## Fix

The app now closes its device when it stops. That only hides the usual case, since a kill leaves a log too.

So the first commit of each log writes a stamp into the first page, in SQLite's application id: a random
name of 16 bits, and the name before. Before SQLite sees the store, `LogFile` reads the log's stamps. The
file must have the name before the first, or one of the log's own. Otherwise opening is refused and nothing
is changed: the log may hold unsent work, so dropping it is the user's choice. This also catches an old log
beside a newer file, and a copy made across a checkpoint. Logs of older versions have no stamps, and open.

Other designs that were weighed:

- A counter in every commit adds a page of 16 KiB to each edit. Instead `LogStamps` looks at whether the
  log has reached the length at which SQLite checkpoints it, and stamps only the commit after that.
- A plain counter would pass two restored copies that had each counted to the same number.
- A third file that names the log would miss copies made while the device runs.

## Cost and limits

Each commit opens the log and reads 56 bytes, and opening after a kill reads the log twice. A wrong pair
passes by chance about once in 30,000. The commits inside a shrink write no stamp of their own. A store that
was put together wrongly before this version has already lost its log, and cannot be told by its stamp.

## Tests

`LogFileTest` mixes the files of different moments, with no timing in it, and
`AndroidTest.aLogIsNotReplayedOntoAnOlderFile`.
