# pennant-4: an edit was answered 200 and not made

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

**Found** by the tester of the local API, feeds and imports. The fix of [signal-2](signal-2-a-made-edit-was-answered-not-made.md) caused it.

**Cause.** Once a restore had dropped the note of what `seen` meant, any change with the edit's id was taken for its first try.

**Fix.** The edit is drafted on that version with the present holds. Unless it does what that change did, it is refused, and the caller is told to read the document.

**What is left.** A version that is too large to rebuild is still answered by the id alone.

**Test.** `LateRetryTest`.

**Cost.** A true retry whose operations depend on what was held gets that refusal too. It does not claim that the edit was not made.
