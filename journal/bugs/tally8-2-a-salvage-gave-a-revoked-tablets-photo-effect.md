# tally8-2: a salvage gave a revoked tablet's photo effect

Status: fixed. The fix for salvor-8 caused it, and no release had it.

**Found** by a tester, with `tally8-2-a-salvage-gives-a-revoked-tablets-photo-effect.py`. A tablet was revoked ashore, attached a photo at sea, and handed its work over. The carrier had rot and was salvaged. The very sync that brought the revocation attached the photo to the report, as saved.

**Cause.** The salvage chose the file's document, at sea and on old news. The waiting row had no author, so nothing could ask again.

**Fix.** The row of a shipmate's file ends with its author's key. `WaitingFiles` alone chooses the document, after the complete sync, and its notice names the shipmate.

**Test.** `SalvageTest.aShipmatesFileOutlivesItsRottenBundle`, "after the salvage".

**Cost.** One more key in the row. Rows of earlier releases have none, and are all the device's own. A role that ends after that sync does not take the photo back.
