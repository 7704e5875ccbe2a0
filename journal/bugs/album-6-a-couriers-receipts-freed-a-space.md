# A courier's receipts freed an unfollowed space

Status: fixed.

Found by an outside tester of attachments. Freeing was refused after a courier's receipts, but worked once the space was unfollowed. There any ack was enough.

A whole sync now records a quorum's word for the work that it has confirmed in such a space, and freeing asks for that.

Cost: after an upgrade, an unfollowed space may need one more sync before it can be freed.

Test: `LastCopyStoriesTest.aCouriersReceiptsFreeNoUnfollowedSpace`.
