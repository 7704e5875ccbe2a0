# A disputed sentence reads as one author's

## The problem

Two corrections of 12, to 9 and to 8, read "98". Two to 10 read "100". A conflict was listed, but every reader got the mix ([ledger7-6](bugs/ledger7-6-two-equal-corrections-make-a-third-figure.md)).
A study, whose figures are not mine, modelled a rule over the stored merge: read each conflict as its first outcome that is an author's own. That left none of 9,517 mixes of corrections, and 260 of 9,139 with erased sentences.

## What decides the reading

| Option | Judgement |
| --- | --- |
| The reader's level, carried on each change | A raise between a read and its `editAt` shifts positions, so each version's name must carry the level. A sign-off settles old disputes, and only the history knows of it, so `read()` would need the history. Not built. |
| **A mark in the document** | The first splice at level 0.7 carries it, and a dispute that has it in its past reads by the new rule. The changes alone decide, so a raise shifts nothing, and past and signed versions keep their values with no code for that. Disputes from before the raise stay mixed, and marked. |
| A mark in each text | No new state, but it would be a splice, which the sentence rule judges. Not built. |

## Positions

| Option | Judgement |
| --- | --- |
| Map each position, and settle a passage when it is edited | Typing " k" after "9 mm." moves the end of the disputed sentence. No outcome is then an author's own, and the text would turn back into the mix under the caret. Typing on would also drop the rival unasked. Not built. |
| Hide the rival's characters for good | What an author saw is then not their stored version, on which every outcome rests. Not built. |
| **Write the reading out** | Only a merge on which nobody has spliced reads otherwise than it is stored. The next splice first makes the text be stored as it reads. So no position is mapped, and after any edit the text is what was asked, by construction. |

The choice is made by `ShownSides` from a dispute's sides, and not by `Wordings`. So the outcomes on offer may still change, and only what reads is frozen, by `ShownTextVectorsTest`. That freezes the search for disputes too.

Writing out must not pass for a decision. It settles nothing, by erasure or as a repair, and a side that only wrote out has not changed the passage. Otherwise an edit elsewhere would reopen a choice that a shipmate made meanwhile.

## What failed

All were found by the random stories, or by running the module's older tests with the mark on.

| First try | What went wrong | Now |
| --- | --- | --- |
| Offer the rival with what was typed since | A sentence that was typed again to show it passed for a new one, so the rival's erasure was on no offer: 2 of 1,000 stories. | The shown side's sentences are not new. |
| Of a corrected and an erased sentence, show the corrected one | It must be typed again. Two devices did so at once, and their edits of the sentences beside it became rivals. | The side that brings back the fewest stops shows, as a removal does. |
| Always show one side | Two erasures of different sentences brought one back. | A merge that has only its authors' sentences stands. |
| Guard only the dispute that was written out | Writing out a later one erased an earlier one's words, and so settled it: 3 of 3,000. | No change that writes out settles by erasing. |
| Ask at each review whether each past dispute was agreed | Three typists in one endless sentence had not finished 400 rounds after several minutes. | It is asked once, when the dispute is found. If a hold takes the writing out away, `HeldMixes` finds the mix. |
| Hide a side of any two new sentences, or of one device's own edits | In the page's tests, two first notes could no longer be kept apart, and a key that waited for an undo vanished. | They read as merged. |
| Read as merged if one author went on from their last key | A correction of a correction is that too: 25 of 4,000 stories read a mix. | Only additions to the end of an unfinished sentence count. |

## What still reads as merged

Each of these has its conflict, and so cannot be signed.

- **People who type together:** one device's own edits, or each began a sentence or edited only their own words, or one mended a word while the others typed on at the end. To hide a side would take words from under the typist's hands.
- Disputes from before the raise, mixes that a hold has made, and passages of over 8,192 characters.
- A text that was also overwritten, as by going back. Its conflict is about the whole value.

## Costs

- The real trace of two typists has three disputes in 2,258 merges. Two read as merged. In the third, one adds two words in mid-sentence while the other mends a typo, so one edit is only on offer. The trace's later positions presume the merge, so its test through real servers now runs at level 0.6.
- An undo is planned on what is stored. It is refused in a text that reads otherwise, and for the edit that wrote that out.
- Reading or splicing a text whose last splices were made apart now reviews it, as listing its conflicts did. After a splice that saw everything, and from a snapshot's root, it costs nothing.
  In the worst case, three authors in one endless sentence who sync after each edit, an edit took 9 ms at 100 rounds and 30 ms at 400, on a loaded machine. Without the mark it took under 0.1 ms, and a listing 3.5 ms at 100 rounds.
