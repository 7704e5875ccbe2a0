# muster-4: a replaced sign-off stood again

**Found** by the outside tester of sign-off, who also gave the cause. Of three sign-offs in a row, the second was withdrawn. The first then stood beside the third.

**Cause.** A seal named only the sign-offs that stood when it was made, so the chain broke with any link.

**Fix.** A seal names every sign-off of another version that its signer knows of. That costs 32 bytes for each.
Having readers follow the chain was not chosen: it would miss a held link, and devices on 0.4.0 would disagree.
`SignOffTest.aReplacedSignOffStaysReplacedWhenTheOneAfterItIsWithdrawn` failed before.

**Left.** Seals that 0.4.0 made keep their short lists, so their chains can still break until the report is signed again.
