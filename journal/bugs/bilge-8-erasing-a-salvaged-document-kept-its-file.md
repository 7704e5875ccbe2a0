# bilge-8: erasing a salvaged document kept its attachment

**Found** by the tester of devices' storage. The erasure said that the attachment was destroyed, and all 3 MB stayed.

**Cause.** The file's first header names the lost document, and kept the parts.

**Fix.** `ErasureSurvey` lists that header with `salvaged-ID`, unless some edit of the first document is stored. Having the salvage drop the header would not do: it needs no bundle, so it is often saved already.

**Left.** Where such a document was erased before this fix, the ciphertext stays. Its key went with the erasure.

**Test.** `RandomSalvageTest`.
