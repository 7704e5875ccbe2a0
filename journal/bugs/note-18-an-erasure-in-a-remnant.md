# note-18: an erasure in a remnant was not offered

**Found** by the Figures fuzzer, seed 104028365. Ada removes a note while Bo adds a sentence to it, so only that sentence is left. She erases its `not`.
Meanwhile Bo takes the sentence back, and overwrites or removes the note. No conflict offered her wording. The same held if both acted on an object around the note.

**Cause.** The erasure was rightly noticed as lost, and her version was rebuilt. But `Removed` first replays the place without the overwrite, and gave up if that left no value.
A text that is wholly erased is usually still a value, the empty string, because its write is left. A remnant has no write, so the two erasures together left nothing.

**Options.**

- Offer the authors' own versions even when there is no `Removed`. That needs a second path for a place that shows a value, and a third for one that is gone. It was not built.
- Take the replay for an empty string. That offers a text that nobody wrote, and does not fit an object. It was not built.
- If the replay leaves nothing, take the value as the latest of the editors left it.

We took the third, so the usual rules decide whether it is offered, and beside what.
`OverwrittenTextTest.anErasureInARemnant…` has five cases, of which four failed before. `FiguresTest` runs the seed.
