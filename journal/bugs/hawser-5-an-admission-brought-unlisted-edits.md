# hawser-5: restoring one report admitted a verdict that nobody had been shown

**Found** by the tester of the fix for chisel-15, which caused it.

**Cause.** The local API's refusal listed the edits of the named bundles. With `other_documents` it admitted those and the bundles with earlier parts of their imports. The list also ended after 50 edits, in silence.

**Fix.** One set of bundles is both listed and admitted, and the list is whole.

**Cost.** The refusal grows with the edits that it lists.

**Test.** `HeldWorkTest.aRefusalListsTheEditsThatComeWithTheEarlierPartsOfAnImport`.
