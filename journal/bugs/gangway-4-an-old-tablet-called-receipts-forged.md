# gangway-4: an old tablet called sound receipts forged

**Found** by the outside tester of shipmates and sync files, who gave the cause. A tablet on 0.3.0 handed its work to an upgraded shipmate, and refused the courier's receipts as "wrongly signed".

**Cause.** Since 0.4.0 a receipt's signature covers a context, and the file's version did not say so.

**Fix.** If the work has a bundle from before 0.4.0 and its receipts have contexts, the courier writes version 3, so the old tablet asks for an upgrade. Leaving the contexts out would have saved its work, but taken from everyone else the proof that theirs was in time.
Version 3 for all receipts would have shut out 0.4.0, which can check them. The test is `DeliveryTest.receiptsThatAnAuthorCannotCheckAreOfAVersionThatItDoesNotKnow`.

**Cost.** 0.4.0 too asks for an upgrade for such a file. An old tablet still gives the wrong reason for receipts that cover no edit of its release.
