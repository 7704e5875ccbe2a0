# muster-4: a replaced sign-off stood again

**Found** by the outside tester of sign-off, who also gave the cause. Of three sign-offs in a row, the second was withdrawn. The first then stood beside the third.

**Cause.** A seal named only the sign-offs that stood when it was made, so the chain broke with any link.

**First fix.** A seal named every sign-off of another version that its signer knew of. That left the seals of 0.4.0 as they were, and caused [quill-8](quill-8-a-file-claims-an-earlier-version.md).

**Fix.** Readers decide: a seal that stands replaces every other version in its causal past, whatever it lists (`Seals.settled`). Following the lists would miss a held link.
`SignOffTest.aReplacedSignOffStaysReplacedWhenTheOneAfterItIsWithdrawn` and `aSealReplacesTheOtherVersionsInItsPastThoughItListsNone` failed before.

**Cost.** Where the lists leave two versions standing, the state takes the whole history in memory, and is `unknown` if that does not fit.
