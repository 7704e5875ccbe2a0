# Text conflicts are judged by the sentence

Release 0.3.0 called a merge a conflict only if two edits met in one word. A figure is often more than a word.

| Bug | What 0.3.0 did | Test that fails on 0.3.0 (a32073fe) |
| --- | --- | --- |
| note-2 | `3/4`, corrected to `1/4` and to `3/8`, became `1/8` with no conflict. | `SentenceConflictTest.twoCorrectionsOfOneSentence…` |
| note-5 | After clearing the notes and going back, a shipmate's addition was offered only by itself. | `OverwrittenTextTest.clearingAndGoingBack…` |
| note-6 | `frame 12` and `3 dents` made `frame 123 dents`, and no choice kept both apart. | `SentenceConflictTest.twoNotesThatRanTogether…` |
| note-7 | Correcting `120` to `12` vanished beside an overwrite. | `OverwrittenTextTest.anErasureBesideAnOverwrite…` |
| note-8 | A note that two removed left a lone `5`, with no conflict. | `OverwrittenTextTest.aDigitThatOutlivesTwoRemovals…` |

## The unit of a conflict

This table's figures are from an earlier study of a prototype, and are not mine. The last three columns give the share of offline
merges with a conflict, when two people replace random words in prose.

| Rule | Conflicts in a live trace of 303 sentences | What it misses | 10 sentences, 1 edit each | 10, 3 each | 50, 3 each |
| --- | --: | --- | --: | --: | --: |
| Same word (0.3.0) | 0 | note-2 | 1% | 8% | 1% |
| Has a digit, or same word | 1 | The anchor; a retyped sentence | 2% | 21% | 5% |
| Within 1 word | 1 | The anchor; 44 of 3,000 stories garbled | 2% | 20% | 4% |
| Within 3 words | 1 | The anchor | 5% | 35% | 8% |
| **Sentence** | 3 | Meaning across sentences | 14% | 70% | 22% |
| Line | 3 | | 30% | 92% | 49% |

"The port anchor is fit for use", changed to "starboard" by one and to "scrap" by another, condemns the wrong anchor. The sentence is the
narrowest rule that sees this. The price is that two who revise one short note apart must often choose.

Sentence ends come from fixed ranges of code points. The platform's tables differ between Java and Android versions, and every device must list the same conflicts.

## Working them out incrementally

The prototype (5cfdc058) compared the whole text at every past merge, on every listing: 2.9 s for the trace, by the study's figure.
A merge's disputes depend only on its own past, and one that was chosen or erased stays so. So each merge is now examined once, in the
sentences that its branches edited, and `PastDisputes` keeps the result, in snapshots too.

`ConflictBenchmark` has two people type in one text and sync after every key, so there is a merge for every two changes. These are medians of seven
listings, in ms, on four cores that a fuzzer kept full:

| Changes | After a replay | After the next sync | From a snapshot, after the next sync |
| --: | --: | --: | --: |
| 1,000 | 153 | 40 | 35 |
| 10,000 | 814 | 98 | 82 |
| 100,000 | 3,101 | 336 | 212 |

No old merge is examined again, and no history is read. But each listing still builds a `Transcript` of that text, so it grows with the keys
typed there. Keeping the transcript between listings was not tried.

## What failed on the way

- From the study: accepting any sentence that some author saw doubled 15 and lost 8 of 3,000 stories. Letting typing settle a conflict garbled 10, lost 14 and doubled 2.
  Leaving out the rule for overwrites garbled 7 and lost 62.
- One keystroke in the string that showed took a spliced rival out of sight, and a third author's arrival ended a conflict between two (4c8dfdf9).
- Work that was held and then admitted had its own comparison, still by the word, so note-2 lived on there. No story holds work; I found it by reading.
  `CoveredWork` now calls `SentenceRule`.

## Random stories

`FiguresTest` was clean on 30,000 stories, but not on 100,000 fresh ones. Each run below has the fixes of the one before. Half have rows with an `id`.

| Seeds | Reports | The product's, fixed | The judge's, mended | Left |
| --- | --: | --: | --: | --: |
| 100,000 from 71,000,000 | 13 | 7 | 6 | 0 |
| 100,000 from 72,000,000 | 13 | 4 | 6 | 3 |
| 100,000 from 73,000,000 | 7 | 1 | 1 | 5 |
| 100,000 from 74,000,000 | 6 | 1 | 0 | 5 |
| 100,000 from 75,000,000, before the fix for 74073889 | 1 | 0 | 0 | 1 |
| 100,000 from 76,000,000 | 2 | 0 | 0 | 2 |

None of the reports was a garbled sentence without a conflict. Each fix has a test that failed without it.

| Seed | Fault | Fix |
| --- | --- | --- |
| 71006142 | Clearing the remnant of a removed note ended a conflict that its author never had. | `TextOrigins` looks behind every write, not only the first that has stranded typing. |
| 71009340 | An erasure in the later of two equal strings vanished beside that string's removal. | Erasers are stranded as typists are. |
| 73021882 | A string arrived that equalled a text, and hid the typing that was stranded in that. | `Suspects` reviews the hidden text too. |
| 74012137 | Typing in a string took a rival that began as an empty text out of sight. | Such a text is a rival like any other. |
| 71081668 | One typed in a conflict, and another who lacked it erased the rest. Together that settled it. | One who had it must have left nothing of it. |
| 72035843 | Two rewrites each added a sentence. Both stayed in every outcome. | Sentences that two changes each edited together are judged together. |
| 71039310, 72079437, 72089931 | An outcome ran a later sentence into an author's, or put it inside. | `LaterTyping` and `Wordings` keep them apart. |
| 71042286, 72086121 | An undo inside a removed row was not offered, if another had written there too. | Every editor's last edit counts. |

The judge was wrong to demand a value that its user had typed over, undone or removed, or settled by restoring an author's wording. It also miscounted
cells in a row that showed twice, and did not know that going back may write a row without an `id` anew, which overrules a removal as any write does.

## Four faults that those runs left

| Seed | Fault | Fix |
| --- | --- | --- |
| note-11 | A text remembers only its last erasers. So where an overwrite's only rival was an erasure, a backspace settled the conflict. | The backspace names its string's seed again, and erasers who lacked that string stay. |
| 72035628, 72047571 | Going back over a mix of rival texts was written as splices, and left outcomes that were mere fragments. | It overwrites such a text whole. |
| 73059624 | Going back took one row without an `id` for another, so a shipmate's reading showed in the wrong row. | Unequal rows of different lineages are not paired. |
| 74073889 | An author's last clean version was left out as a mere step in their typing, since the next one, with a shipmate's stray digit, had only gained characters. | The last version before others' keys came is kept. |

For note-11, two other rules failed on paper. Keeping erasers by the write that they were made in depends on the order of arrival, since the state forgets
overwritten writes. Keeping each eraser who lacked the erased character adds one for every typo that is corrected. Only the editor knows cheaply which version it edits, so it says so.

## The runs after note-14 and note-16

The Figures judge now runs after every act, and in the last row, AtSea's reads every outcome. Each run is 100,000 fresh stories of each fuzzer, half of them with ids.

| Code | First seeds | AtSea | Figures |
| --- | --- | --- | --- |
| With the first fixes of [note-14](bugs/note-14-a-conflict-offers-a-mix.md) and [note-16](bugs/note-16-a-choice-is-overruled.md) | 33,000,000 and 93,000,000 | 1, the judge's | 3, the judge's |
| With the rule for [long passages](long-texts.md) | 34,000,000 and 94,000,000 | 0 | 0 |
| The same, split into packages | 35,000,000 and 95,000,000 | 0 | 2: one fixed (95041752), one below |
| With all of their fixes | 37,000,000 and 97,000,000 | 0 | 2, both below |
| The same | 38,000,000 and 98,000,000 | 0 | 4: two fixed, note-17, and one below |
| With the fix for 98016489 | 39,000,000 and 99,000,000 | 6: rows-9, and five outcomes that lack a space | 2, both below |
| With the fixes of rows-8 and rows-9, and only 8,000 and 5,000 stories | 40,000,000 and 100,000,000 | 1 outcome that lacks a space (40003772) | 0 |

So one clean run proved little. A few stories in 100,000 still fail, and those that were tried on the code before these fixes failed there too.

| Seed | Fault | State |
| --- | --- | --- |
| 98016489 | A sentence ran into its neighbour, whose earlier edit then passed for a repair of its conflict. | Fixed. A repair must have changed the sentences as they were then. |
| 98070517 (rows-8) | After someone kept both copies of a row, two people each removed another copy, and the row was gone. | Fixed. Removing a copy chooses the other, even if both were kept. |
| 39044635 (rows-9) | One declines a removed row, since going back has put a copy there. Its author meanwhile undoes the going back. | Fixed. Declining a row chooses an equal one that shows. |
| 98064940 (note-17) | Two bring a sentence back into a note that was overwritten without it, and one corrects it. It shows twice. | [Fixed](bugs/note-17-a-restored-sentence-shows-twice.md). Nothing recorded that a sentence had been there. |
| 39032966, 39045565, 39049900, 39060823, 39073040 | An outcome lacks a space that every author's version had. Each author's words are offered. | [Fixed](bugs/note-14-a-conflict-offers-a-mix.md). It had two sources. |

The judge's four were mended. It missed a word that an undo typed without its space (33020599), and the stop that an outcome adds to an unfinished sentence (93008431, 93062625).
It also did not count going back as replacing (93082290).

## The runs after note-17

AtSea's judge was not changed. Half of each run's stories have ids.

| Commit | AtSea's seeds | Reports |
| --- | --- | --- |
| a1e1cdab, before the fixes, with ids only | 4,000 from 41,000,000 | 0 |
| The fixes of note-14 and note-17, before afa8de4c, with ids only | 10,000 from 41,000,000 | 0 |
| afa8de4c | 100,000 from 42,000,000 | 0 |
| c73b444e | 400,000 from 43,000,000 | 1 (43231747) |
| c73b444e | 500,000 from 44,000,000 | 0 |
| e216aa1c | 100,000 from 45,000,000 | 0 |
| 2b67447f | 100,000 from 46,000,000 | 0 |
| 76beddde | 100,000 from 47,000,000 | 0 |
| 0f14d1a3, after the fix of note-18 | 100,000 from 48,000,000, each with and without ids | 0 |

The other faults below are from Figures. Two came from 40,000 stories with ids from 102,000,000, just before their fixes; 6,000 from 101,000,000 had been clean.
Each fix has a test that failed without it.

| Seed | Fault | Fix |
| --- | --- | --- |
| 43231747 | A user declines a removed row because going back has put a copy there, and then undoes the going back. | That undo is refused (cdf219b0). |
| 200005417 | A shipmate's new sentence changed which space began a disputed one. An earlier edit then read as a repair, and an author's wording went off offer. | A splice is a repair only if it was one in its own version too. |
| 201019324 | A version was left out as a mere step in its author's typing, though that went on in another sentence. | `Wordings` asks this of each sentence. |
| 95047657 | An outcome put an author's wording inside a later sentence, because a `3` there read like the disputed `3`. | `LaterTyping` pairs words by their characters' identity, not by their spelling. |
| 95047657, 102031361, 202142357 | Retyping the one digit that a merge had left counted as erasing the sentence, and settled its conflict. This had been put down to the judge. | Replacing a lone word in one splice settles nothing, unless the passage was only a word. Erasing it first and then typing still does. |
| 102002720 | A text that was overwritten with the empty string was not offered empty. The fix of note-14 caused this: I took the deleted outcome to be always among the authors' versions, but those come only from splices. | `ValueConflict` offers that write. |
| 103037649 | Two people each type in a text and undo that, while a third overwrites it. After one more splice, listing the conflicts threw `IndexOutOfBoundsException`, as it did at a1e1cdab. | A passage in which no side shows anything is no dispute. |

That seed was one of three reports in 100,000 Figures stories from 103,000,000, on 2b67447f. In the other two, 103026517 and 103058939, a user keeps a mix in which two sentences run together,
and a later undo or redo is exact. The judge reads such sentences in two ways, and was left as it is.

On 76beddde, 100,000 Figures stories from 104,000,000 had one report, 104028365, which was [note-18](bugs/note-18-an-erasure-in-a-remnant.md) and is fixed. One user erases `not` in a sentence that is all that a removal left of a note.
Meanwhile that sentence's author takes it back and overwrites the note. The overwrite showed, and the erasure was in no conflict. [The Figures runs since](figures-reports.md#the-runs) had three reports in 200,000 seeds.

## Reports that are left

These were all put down to the judge at the time, but for rows-10. [Several were the product's after all](figures-reports.md), which has the list as it stands.

| Seeds | What the judge objects to |
| --- | --- |
| 72082221, 73042091, 73066859, 73093402, 74003090, 74097881, 75063704, 76007199 | It takes a fragment that follows a sentence for a part of it. |
| 99091251 ([rows-10](bugs/rows-10-two-remove-different-copies-of-a-row.md)) | Two copies of a row without an id were kept, and one was then changed. Two people each remove one of what are now different rows, and both go. |
| 99017964 | The user erases what is left of a sentence, which is too short for the judge to take it for one. |
| 73076986, 74036643, 98063140 | It cannot tell two copies of a row apart. |
| 74096124, 97070336 | An undo ends a guessed row's conflict, one of whose outcomes had a sentence that someone had knowingly overwritten. |
| 97040074 | One person overwrites a note and goes back, in a row that another has removed and restored. The other then removes that same note from the copy. |

Of the earlier seeds, only 74096124 was run again. With eight times its usual seeds, `NoEditIsLostTest.amongAllOfThem` fails at 1167, as it did before these fixes: a redo does not bring back an edit that has since been held ([holds-8](bugs/holds-8-a-redo-of-a-held-edit-does-nothing.md)).
