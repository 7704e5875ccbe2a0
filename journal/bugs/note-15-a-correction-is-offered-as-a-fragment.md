# note-15: a correction was offered as a lone letter

**Found** by the Figures fuzzer, seed 91018584, and then shown with the real programs. Two people overwrite a note while apart. One gets both versions, chooses his own, and types on.
Meanwhile the other corrects `3 m` to `3 cm` in hers. The conflict offered `c`, and not her text.

**Cause.** Typing counted as stranded by an overwrite only if its author had the earliest of the overwritten writes. She had only its rival.

**Fix.** Having any write that the overwrite replaced is enough. `UndoCasesTest` has the case, which failed before.

## The other reports of that run

At 1dfbf84b, with the stricter judges, 100,000 fresh stories of AtSea gave one report and those of Figures six. The others are traced in [note-16](note-16-a-choice-is-overruled.md).
