# note-17: a restored sentence showed twice, with no conflict

Status: fixed.

**Found** by Figures' seed 98064940. A note is overwritten without `Gap 3/4.` Two people each bring that back, and one corrects it to `Gap 1/4.` Both showed.

**Cause.** Two added sentences merged quietly unless they read alike, or an erased stop lay there. The correction defeated the first test, and the overwrite the second,
since it forgets erased characters.

**Fix.** Both tests now hold whatever happened since.

- `EarlierWordings` compares the added sentences as each splice left them, and not only as they read at the merge. This also covers sentences that were typed again by hand.
- An undo or a going back that restores a sentence leaves an erased stop before it. This covers two people who restore different wordings. It needs no new kind of operation.

| Not chosen | Why |
| --- | --- |
| Any two sentences that are added at one place conflict. | Two inspectors who each append a line to the notes would always have to choose. |
| They conflict in any text that was once overwritten. | The state cannot tell. A string that was never spliced leaves no trace, nor does the original of a restored row. |
| They conflict if most of their words are the same. | `Tank 1 ok.` and `Tank 2 ok.` would conflict, and a sentence that was much reworded would not. |

**Price.** A sentence that was typed, undone and redone counts as restored, so it conflicts with a shipmate's new sentence at the same place.

**What is no double.** Sentences that two people type by hand, and that never read alike, are different sentences. So are the lines `Gap 3/4` and `Gap 3/4 in`, if the second
was typed straight through, key by key.

**Tests.** `RestoredSentenceTest` and the seed in `FiguresTest` failed before.
