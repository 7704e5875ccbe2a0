# convoy-9: a tablet that had met a shipmate ignored `--erase`

Status: fixed.

**Found** by a tester, with `convoy-9-a-tablet-that-met-a-shipmate-ignores-erase.py`. A revoked reader kept a space in which all was saved.

**Cause.** All that a shipmate brought was queued as unsent, and `Erasure` asked the queue. A revoked device gets no ack.

**Fix.** The receipts that follow the work in a meeting or a file now save it, if they are of the present generation, none of their signers has left, and the device knows their decisions. A meeting also asks for those of new attachments. `Erasure` asks `Saved`. See [one answer to "is it saved?"](../one-answer-to-saved.md).

**Test.** `SavedByAnyRoadTest.aRevokedTabletErasesWhatAShipmateBroughtOnlyIfItIsSaved`. `aRestoreTakesBackTheWordThatAShipmateBrought` checks the other side.

**Cost.** 32 bytes in such an entry of the outbox. Saved work for which the shipmate keeps no receipts, as for a photo that it met only by comparing trees, still counts as unsent.
