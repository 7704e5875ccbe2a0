# page-3, page-4, page-9: a field and its card say what nobody wrote

Status: fixed in 0.6.0, but for two equal corrections, which merge to a marked mix below format level 0.7.

**Found** in a study that the project was given, by using the app in a browser.

| It showed as | Cause |
| --- | --- |
| After going back, the field read "[to decide: 9 \| 10]" though 12 was stored. A third figure typed over it vanished. | The page drew the conflict's outcomes in place of the text, and a splice settles no conflict. |
| The card then saved "Coating fair. Coating fair." under an author's name. | An outcome carries over later typing, and the restored sentence counted as that. |
| Two who went back to one version got "1212 mm". | Both typed the old characters anew. |
| One made 400 into 40 while another, live, made it 415. No card. | Both erased the same 0. Nothing looked changed, so the page moved on to the merged version, and the next key followed the shipmate's edit. |

0.5.0 runs beside this release and must list the same values and conflicts. So no rule of the merge could change: only what is written, and what is shown.

## Going back

| Option | Result |
| --- | --- |
| Splice, and add a choice's marks | Not built. It settles, but two who go back still double the text. |
| Overwrite only disputed texts | Not built, for the same reason: "1212" needs no earlier dispute. |
| Overwrite each text that differs, and each place that has since come into conflict | Chosen. Equal strings are no conflict. |

It costs a quiet merge: a shipmate's typing in another sentence of that field is now a conflict. And a word of a text of 250,000 characters would no longer fit in a change, so past 32,768 characters undisputed texts are still spliced.
Of 3,615 merge tests, three cases failed, all of which expected the doubling. They now run with a device that goes back as 0.5.0 does, and so do some devices of the random stories.

A removed row's conflict is left standing. It offers a shipmate's edit that the restored row lacks, and dropping that unasked seemed worse than a card.

## Whose words

Taking the doubled outcomes off the list would differ from 0.5.0, which can still make them. So each outcome gets a flag, `merged`, that is no part of the id, and the card names no author for those.

| Rule for "the author's own" | Stories of `OwnWordsStory` that fail |
| --- | --- |
| Every outcome, as the library had it | 605 of 1,500 |
| The passage reads as after the author's change | 34 of 20,000 |
| Also, the author had each sentence that it adds, and edited this very text | 2 of 20,000 |
| Also, it has no more sentences than the author's text or the present one | 0 of 30,000 |

The first guess looked only inside the passage. But a sentence that is retyped lands just outside it, and an honest passage then doubles it. The last rule sometimes calls an author's passage merged, which is the safe error.

## The field

It shows the stored text, marked, over a line with each author's wording. That deleted the mapping of carets between two texts, and the cause of mooring-5. It gives back part of screen-7: "98 mm" shows again, though never unmarked.

Two who both make 12 into 10 still get "100", with a card that offers 10. Counting equal insertions once would be a new meaning for stored changes, and a repair on arrival would be a write that nobody asked for.

## Live typing

The page cannot see an equal edit, so the device tells it: `isWrittenAgain`. The field then goes on from its own version, as it does for a visible edit. Stepping aside at every arrival would need no new call, but would refuse undo and sign-off whenever a shipmate works anywhere in the report. One-line fields had the same fault. The first version counted any write of the place, and so stopped following a finding that was written into another's; only an equal one counts now.

**Tests.** `GoingBackTest`, and in the browser `DisputedTextPageTest`, each with random stories.

**From format level 0.7** the sentence reads as one author left it, and equal corrections are no conflict: see [ledger7-6](ledger7-6-two-equal-corrections-make-a-third-figure.md).
