# Old receipts saved a photo that was known to be lost

Status: fixed.

Found by an outside tester of attachments. A tablet with only a photo's header saw that the cluster had lost it. It then got the photo from a shipmate, and a courier's old receipts marked it saved.

The device took back the quorum's word, and kept no note of the loss. It now keeps a row, and queues the photo as lost when its parts come, so that only a sync saves it.

Cost: one small row for each such attachment, until the space is erased.

Test: `LastCopyStoriesTest.oldReceiptsDoNotSaveAPhotoThatWasSeenToBeLost`.
