# device-11: reads failed on a disk with no byte left

Status: fixed.

Found by the tester of device fixes. A list or a query writes rows that can be recomputed. Closing tried to commit them, and threw, so the command failed.

**Fix.** If that commit fails on a disk without room, closing drops those rows. Every call has already made its own writes durable. I rejected dropping them whenever the disk
is low: a quorum's word on what is saved is among them, and freeing a space needs it.

Test: `FailedReadTest.aDiskWithNoByteLeftIsStillReadAndClosed`, which I saw fail first.
