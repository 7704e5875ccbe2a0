# salvor-8: a salvage destroyed a shipmate's sound photo

Status: fixed.

**Found** by a tester, with `salvor-8-a-salvage-destroys-a-shipmates-sound-photo.py`. A shipmate handed over its work and was lost. One bit rotted in an early bundle, and the salvage gave up the later ones, with the only key to a photo.

**Cause.** `BacklogSalvage` kept files only for the device's own changes, since "a shipmate still has its own".

**Fix.** A shipmate's file that is whole here waits like one's own, and is attached after a complete sync that has not brought its edit. If its author has lost a role by then (see [tally8-2](tally8-2-a-salvage-gave-a-revoked-tablets-photo-effect.md)), it goes into a document `salvaged-ID`, since attaching it to the report would give held work effect. What is spelled out names the shipmate.

Not built: keeping the sound bundles aside. Without the rotten one they can never apply, so the photo would still reach nobody.

**Test.** `SalvageTest.aShipmatesFileOutlivesItsRottenBundle`.

**Cost.** The file is attached in this device's name. A reader keeps it, as unsaved, until the shipmate syncs or it may write.
