# note-13: an abbreviation before a capital ends a sentence

In `Port fwd. WB tank is fit.`, one person changes `Port` to `Stbd` and another `fit` to `holed`. The point counts as an end, so these are changes of two sentences, and merge with no conflict.

No code was tried. The text has the same shape as `Bow ok. WB tank is fit.`, so no rule over its characters tells them apart.

- Ending sentences only at line ends would close it, but makes a conflict of any two changes to a paragraph.
- A short word, or one without a vowel, before the point also describes `ok.` and `12 mm.`, which end many real sentences.
- A list of abbreviations differs by language and firm, and every device must find the same conflicts.

It stays open. Each half reads as one author left it, as with two sentences that contradict each other.
