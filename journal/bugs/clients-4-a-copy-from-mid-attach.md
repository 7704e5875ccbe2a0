# A copy made in mid-attach later deleted that attachment

Status: fixed.

Found by the tester of clients, from a lead of the tester of tablets. A restored copy listed the chunks as
abandoned, downloaded the change that names them, and deleted them at its next attach.

It was fixed with [TABLETS-6](tablets-6-freeing-during-an-attach.md): a bundle of the device's own takes
its chunks off that list when it arrives.

Test: `AbandonedUploadTest.aCopyFromMidUploadKeepsTheChunksOnceItHasTheChange`.
