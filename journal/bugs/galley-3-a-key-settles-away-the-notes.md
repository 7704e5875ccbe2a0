# galley-3: one key dropped all that was typed in the notes

Status: fixed.

The tester of clients and connectors found it, and the cause is theirs. A shipmate's overwrite of the notes, by going back or by an import, arrived in mid-sentence. It replaced the field, and the next key settled the conflict.
The page said "Saved", and only the history had the words.

**Cause.** The first splice of a plain string writes it as a text, and a write settles the conflict at its place. One-line fields had a guard against that, and texts had none.

**Fix.** While a text has the focus, and a conflict that is not about single words comes up there, the field keeps the user's version. Further keys are edits of that version, so they join her side of the conflict.

**Wrong guesses.** I first meant to copy the one-line guard, which looks for the user's text among the outcomes. That fails if a third person has typed there too. I also weighed taking no new version while any field has the focus: it is one
rule, but the page would say "Up to date" over an old report.

**Cost.** Until she leaves the field, it shows her side and not the winner; it is marked as disputed. Typing there afterwards settles the conflict, as in a one-line field.

**Test.** `SlipsTest.typingOnInNotesThatWereOverwrittenMeanwhileSettlesNothing`. I saw it fail without the fix.
