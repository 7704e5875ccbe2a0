# rows-11: a kept copy of a row was offered only as its remover left it

Status: fixed.

**Found** by the Figures seed 201043186. It was first put down to the judge, and then accepted because each copy of the sentence had been deleted by someone who saw it.
That argument is wrong. Each of them deleted a duplicate, and still saw the sentence in the copy that they kept.

**How it showed.** A row is there twice. Ada clears the note of the second copy and removes that copy. Bo overwrites the note of the first and removes that one.
Each sees one row, with its note. After a sync both rows are gone, and two conflicts offer them: one without a note, and one with Bo's overwrite. Only the history has the note that both kept.

**Cause.** Removing a copy chooses the other. While a chosen row shows, `GuessedRow` offers it as its chooser had it. A removed row was rebuilt as the merge of all its edits,
and a choice writes no value, so the remover's edits replaced what was chosen.

**Fix.** `ChosenVersions` also offers a removed row as each chooser left it, if another's edit crossed the choice. That is the version of the last edit which had the choice and nothing that crossed it.
Nothing new is stored.

**Not chosen.** `GuessedRow` replays all that is not concurrent with the choice. That takes in later edits without the crossing edits that they built on, so it need not be a row that anybody saw.
Having a choice write the row's values anew would make every removal of a copy as large as the row.

**Test.** Three cases of `KeptCopiesTest` failed without the fix, and so did the seed, which `FiguresTest` now runs.
