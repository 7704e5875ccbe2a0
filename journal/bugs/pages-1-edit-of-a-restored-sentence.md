# pages-1: an edit of a sentence that two tablets had restored was undone and garbled

Status: fixed for text, by giving up part of [app-5](app-5-the-same-repair-doubles-text-and-findings.md)'s fix, which had caused it.

Found by the tester of the newest merge fixes, who also gave the cause. Two tablets restore one sentence, and one corrects `12` to `9` in it. The two copies counted as one, so the edit named letters that its author had never seen.
Its erasure did nothing, and its `9` landed after the sentence, with no conflict. [pages-2](pages-2-going-back-garbled-an-edit.md) reaches the same end through an undo.

**Fix.** `EditedRepairs`: a copy does not count as the other if someone has edited its letters without having seen the other. Both then stay, one with the correction. The tester's better cure, to let whoever saw a copy count as having
seen its original, was not tried.

**Left.** Such a sentence shows twice again, with no conflict. An erasure that begins and ends outside a copy does not count as an edit of it. The tester also saw a removed member come back in a *row* that both had restored;
that is listed with [pages-3](pages-3-confirming-a-guessed-row.md).

Cost: one more merge of the history in those cases.

Test: `TwinsTest.aCorrectionInsideARepairOutlivesTheSameRepairOfAShipmate`. I saw two of its three cases fail first; in the third the edited copy was the one that survived.
