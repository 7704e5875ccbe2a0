# quill-8: an issued file claimed to replace a version that never counted

**Found** by the tester of the first fix of [muster-4](muster-4-a-replaced-sign-off-stands-again.md), which caused it.

**Cause.** That fix listed withdrawn sign-offs in a seal too, and the page speaks of an earlier version whenever the list is not empty.

**Fix.** A seal lists only what stands, as before, now that readers go by its past. `SignOffTest.aFileDoesNotClaimToReplaceASignOffThatNeverCounted` failed before.
