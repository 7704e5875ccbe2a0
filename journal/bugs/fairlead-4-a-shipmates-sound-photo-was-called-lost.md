# fairlead-4: `status` called a shipmate's sound, unsent photo lost

**Found** by the tester of the latest fixes, on a tablet with photos on demand whose own photo in the same report had rotted. A regression of 078236ee.

**Cause.** `BacklogSalvage.reportLostAttachments` noted every unsaved file of the document that was not whole, and not only those that were given up.

**Fix.** It names a file with a header only if this salvage gave that header up.

**Test.** `KeptFilesTest.aShipmatesUnsentFileIsNotCalledLostBesideOneThatRotted` failed before.

**Cost.** A salvage no longer names a file that an earlier one gave up, just because another of its document rotted.
