# windlass-2: an admitted report failed under the firm's own public file

**Found** by the outside tester of upgrades, who also gave the cause. A removed chief made a mate an admin, the mate signed, and the office admitted that. Once the chief was revoked, the firm still issued the report, and `doc verify` refused it.

**Cause.** An admitted seal counts though its grant has fallen, and the public file could uphold only the whole grant.

**Fix.** For each seal that counts, the file upholds the part in it of each revoked grantor whose grant has fallen (`PublicFile.partOf`). Upholding the grant would also pass what the mate signed later, and nobody admitted.

**Cost.** 32 bytes of the public file for each. A report that is admitted later needs a newer file.

**Test.** `UpheldWorkTest.anAdmittedReportVerifiesThoughItsSignersGrantFellAndNoOtherDoes` failed before.
