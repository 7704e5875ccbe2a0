# davit-5: rows under a second header went to the wrong columns

**Found** by a tester of the clients. A second header at line 63 had port and starboard the other way round. It became a row, and the rows under it were swapped, with exit 0.

**Cause.** A second header was sought only in the first 50 lines.

**Fix.** Any line refuses the file if it has the key's heading in the key's column, or beside another heading. A true repeat of the header is still passed over, now also after a byte order mark, as when two exports are joined.

**Tests.** `MisreadSheetsTest.aSecondHeaderIsFoundAnywhere` and `twoExportsMayBeJoined`, which failed before.
