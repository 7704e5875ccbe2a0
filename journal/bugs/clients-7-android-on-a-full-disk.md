# On Android a full disk kept a closed device shut

Status: fixed.

Found by the tester of clients. With the disk full, opening failed with `SQLITE_IOERR_SHMSIZE` and "check its
disk", where a desktop read the same folder.

Android's `openDatabase` sets a journal mode of its own before any statement of ours runs. That needs a shared
memory file and writes a journal.

The engine now keeps `store.db-spare`, of 256 KiB. If opening fails on a full disk, it deletes that and tries
again, and it makes the file anew once there is room. An I/O error on a full disk now says "full". If another
program takes the freed room as well, the next opening fails until something is deleted.

Test: `AndroidTest.aSpareFileHoldsTheRoomThatOpeningNeeds` shows only that the file is made. The full disk is in
the tester's script alone, which uses `LD_PRELOAD`.
