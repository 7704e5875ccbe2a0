# Salvage replaced sound keys after failed reads

Status: fixed.

Found by the tester of clients, who failed three reads of `store.db` during a salvage of a sound tablet. It
got new keys, and had to be enrolled again.

SQLite reports a failed read as corruption, and the engine called that a damaged row. The fix of
[TABLETS-1](tablets-1-a-failed-read-deleted-work.md) covers it: a private row is damaged only if it was
read and does not decrypt. Otherwise the salvage fails, and is rolled back.

Test: `SqliteEngineTest.onlyABodyIsCalledDamagedWhenSqliteCannotReadItsPage`.
