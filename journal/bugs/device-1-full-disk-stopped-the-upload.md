# device-1: a nearly full tablet never saved its work

Status: fixed. It came with the fix of [TABLETS-7](tablets-7-a-full-disk-shut-the-device.md).

Found by the tester of device fixes, who also gave the cause. With under 32 MB free, a download throws after 256 KiB. That ended the whole sync, with the upload
that ran beside it, so a photo of 8 MB never got through. I had assumed that the reserve left "room for uploading", and tested no upload.

**Fix.** The bulk round downloads only while there is room. If room runs out in mid-round, the round starts again with the upload alone. The pass that follows then says that the disk is full.

Cost: none with room.

Test: `BehindStoriesTest.aDiskTooFullForADownloadStillLetsTheUploadFinish`, with the disk full from the start and from mid-download. I saw both fail without the fix.
