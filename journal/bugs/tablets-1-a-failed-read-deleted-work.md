# One failed read destroyed unsynced work

Status: fixed.

Found by the tester of tablets, who made one `read` fail with EIO while looking at an unsent photo, reading
a report, or changing the passphrase. The disk was sound, and the work was gone for good.

## Cause

Three layers each turned "could not read" into "gone".

- `BodyFiles.read` returned no bytes for any `IOException`. When a file was being emptied, those no bytes
  were copied, and the file was overwritten and deleted.
- SQLite reports a read's EIO as `SQLITE_CORRUPT`, and both engines called that a damaged row, in any
  table. Salvage would have dropped sound edits for it, or replaced the device's keys.
- `SpaceStore` deleted whatever was marked damaged. Servers lost data to that too, and it was fixed with
  them: a mark now deletes nothing.

## Fix

`BodyFiles.read` returns no bytes only if the file is missing or too short, and otherwise throws. Emptying
a file stops there, and the next opening tries again. The engines call a row damaged only if it is a body.
For any other row the call fails and nothing changes; what SQLite itself cannot read could not have been
rewritten anyway.

A body's read error still counts as damage. Failing the call alone was considered, but then a real bad
sector would never be fetched again. So the body is marked, and read again at the start of the next
transaction, at each sync, and whenever its attachment is asked for.

## Cost

A bad sector in a file of bodies keeps that file from being emptied until a sync has replaced the body.
Until then freeing, erasing and a change of passphrase say that they could not finish.

## Tests

`LargeBodyEngineTest.aReadThatFailsOnceCostsNoBodyEvenWhileItsFileIsEmptied`, and `FailedReadTest`. Java
cannot make SQLite's own read fail, so that case has only the tester's script, which uses `LD_PRELOAD`.
