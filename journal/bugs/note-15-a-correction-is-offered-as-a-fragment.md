# note-15: a correction was offered as a lone letter

**Found** by the Figures fuzzer, seed 91018584, and then shown with the real programs. Two people overwrite a note while apart. One gets both versions, chooses his own, and types on.
Meanwhile the other corrects `3 m` to `3 cm` in hers. The conflict offered `c`, and not her text.

**Cause.** Typing counted as stranded by an overwrite only if its author had the earliest of the overwritten writes. She had only its rival.

**Fix.** Having any write that the overwrite replaced is enough. `UndoCasesTest` has the case, which failed before.

## The other reports of that run

At 1dfbf84b, with the stricter judges, 100,000 fresh stories of AtSea gave one report and those of Figures six. Each was read once, and only this one was traced or fixed.

| Seed | What it shows |
| --- | --- |
| 91083633 | One person chooses a merged sentence while another goes back. The result has no conflict, and reads as the chooser first wrote it. The choice is dropped in silence, so this may be a fault. |
| 91083284 | The chosen text is dropped beside a concurrent undo and going back, with no conflict. It may be the same fault. |
| 91057005 | A conflict goes away when a third device's sentence arrives. What shows has every edit. |
| 91068313, 91075594 | There is a conflict, but the judge misses one wording among its outcomes. |
| 31077382 (AtSea) | One person removes one copy of a doubled row, while another undoes the edit that gave the other copy the same word. |
