# device-3: salvage missed a rotten photo of an unsealed edit

Status: fixed.

Found by the tester of device fixes. Salvage read the chunks of unsent bundles only. For an edit that was not sealed yet it found nothing, and every sync then
stopped at that photo and said that nothing was lost.

**Fix.** Salvage reads the chunks of unsealed edits too. If one is damaged it seals the space, since only a bundle can go up without a chunk, and then goes on as for any bundle.
A sync that meets a damaged chunk names salvage.

Cost: salvage reads those attachments once more.

Test: `SalvageTest.aRottenChunkOfAnUnsealedEditIsFound`, which I saw fail without the fix.
