# app-6: a delete swallowed edits that its author never saw

Status: fixed.

**Found by** the testers of the browser app. A shipmate's edit arrived while the confirming box was open, or the
process was down. The report was then deleted with no "deleted while edited".

**Cause.** The page read the heads when it sent the deletion, not when the user decided on it.

**Fix.** A deletion is an edit of the version on the screen, like typing. Removing a photo had the same fault, and
removed a newer photo of that name; it has the same fix.

**Cost.** A photo or an undo that is still unsent when its user deletes the report is not in that version. It then
shows as an edit that the deletion had not seen. Counting it as seen would also count whatever it followed.

**Tests.** `SlipsTest.aDeletionIsOfTheVersionThatShowedWhenItWasDecided` and
`removingAPhotoLeavesOneThatTookItsNameMeanwhile`.
