# note-13: an abbreviation before a capital ends a sentence

In `Port fwd. WB tank is fit.`, one person changes `Port` to `Stbd` and another `fit` to `holed`. The point counted as an end, so these were changes of two sentences, and merged with no conflict.

The text has the same shape as `Bow ok. WB tank is fit.`, so no rule over its characters tells them apart.

- Ending sentences only at line ends would close it, but makes a conflict of any two changes to a paragraph.
- A short word, or one without a vowel, before the point also describes `ok.` and `12 mm.`, which end many real sentences.
- A list of abbreviations differs by language and firm, and every device must find the same conflicts.

**Fix.** No rule is exact, but a needless conflict is the safe error. `Abbreviations` doubts a point after one letter, after a short word with no vowel, or after a word of a fixed English list.
A unit after a figure is not doubted. Edits on either side of a doubted point are judged as edits of one sentence.

**Wrong guess.** The first rule took any run of consonants for an abbreviation, and so a held key. `IncrementalConflictTest` caught that.

**Test.** `SentenceBoundsTest.editsAroundAnAbbreviationAreOfOneSentence`.

**Cost.** A sentence that really ends in `WB.` or `no.` conflicts with the next. No value changes, but an earlier merge can now show a conflict, and a signed report then counts as amended until that is settled.
Snapshots hold past disputes, so they are made again. An abbreviation with a vowel that the list lacks still ends a sentence before a capital: by the argument above, nothing can tell it from a word.
