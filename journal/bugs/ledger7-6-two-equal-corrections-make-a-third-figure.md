# ledger7-6: two equal corrections make a third figure

Status: fixed for edits that are made at format level 0.7. It is the rest of [page-4](page-4-a-field-and-its-card-say-what-nobody-wrote.md) and [screen-7](screen-7-a-disputed-field-shows-a-figure-that-nobody-wrote.md).

**Found** by a tester, with `ledger7-6-two-equal-corrections-make-a-third-figure.py`. Two inspectors at sea both correct "12 mm" to "10 mm". It read "100 mm", with a conflict, and `read()` gave that with no mark.

**Cause.** Every reader got the merge of the characters. Three releases changed only how that was shown.

**Fix.** A disputed passage reads as one of its authors left it, and is no conflict if they agree. [The design](../shown-text.md) has the options, what failed, and the costs.

**Tests.** `ShownTextTest`: each sentence that is read in 1,000 random stories was written by someone, and each edit does just what was asked. `ShownTextVectorsTest` holds later releases to how 948 stored changes read. `DisputedTextPageTest` has the page.

**Cost.** A mark of a few bytes in each document that is spliced, which 0.6.0 would misread, so it needs the level. The first edit of a text after rival corrections met cannot be undone.
