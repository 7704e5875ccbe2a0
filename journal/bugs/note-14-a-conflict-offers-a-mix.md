# note-14: a conflict offered a mix that nobody saw

Status: fixed.

**Found** by AtSea's seed 5092531. Ada types in a note and goes back. Meanwhile Bo types in it, and then overwrites it. The conflict offered `w1 w2w8`.

**Cause.** The outcome "the value, had it not been removed" is a replay without the removal, and so a merge. Its text had a sentence conflict of its own, which nobody
was shown. Choosing it wrote the mix anew, as a sound string. The same held for a text inside a removed row.

**Fix.** In a rebuilt value, a text that has a conflict reads as its last editor left it. The other editors' versions were already outcomes. With more than 16 of
those the mix stays on offer, because some work is nowhere else.

**Two more sources.** AtSea's judge had looked only at outcomes that someone chose. Made to look at every outcome of a `value` or `removed` conflict, it found four stories in 60,000.

| Seeds | Source | Fix |
| --- | --- | --- |
| 36005228, 36005632 | `UnseenEdits` adds the others' work that fits to an author's version. | Not if that makes a sentence conflict. |
| 36036937, 36055573 | A rival text that does not show is taken from the state, where it is a merge. | If it has a conflict, its authors' own versions stand for it. |

**Not chosen.** Leaving out the splices that the remover had seen mends this seed, but two stranded typists still make a mix. Dropping the outcome loses the merged plain fields of a row.

**Outcomes that lacked a space.** Six more stories offered `w1 w2` beside `w1 w2 `. The missing character was a space only because AtSea edits whole words,
and going back keeps the spaces between them. A corrected digit could likewise be offered without its sentence.

| Seeds | Source | Fix |
| --- | --- | --- |
| 39032966, 39045565, 39049900 | One outcome was the text without the characters of stranded typists, even those that a later author had kept. | That outcome is deleted. The authors' own versions are offered anyway, and the first outcome has every character. |
| 39060823, 39073040, 40003772 | In a removed row, a text was only what a second removal had left of it. The first fix looked only for sentence conflicts. | `UnmixedValue`: a text that would have a conflict of any kind reads as one author left it. That is replayed from the history, since the state has forgotten what was removed. |

**Tests.** The three tests marked note-14 in `OverwrittenTextTest` and the seeds in `AtSeaTest` failed before.
