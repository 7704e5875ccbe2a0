# merge-2 to merge-5: what remains of crossed undos, doubles and blends

Status: open.

These were noted while fixing K27, K31 and K30.

| Id | What remains | Shown by |
| --- | --- | --- |
| merge-2 | For about 1 history in 1,000, a document with crossed undos and the intended one offer different versions in a conflict. Whether the product or the test is wrong is not settled. | `ReversalTest` with `-Dmerge.seeds=40`, at seeds 850 and 1002. It has no script yet. |
| merge-3 | A device whose heap cannot hold a document's history neither corrects a crossed undo nor lists it as a conflict. | Known from the code. It has no script yet. |
| merge-4 | A row that two devices of an earlier release brought back stays doubled, since their choices carry no mark. | `known-bugs/run merge-4` |
| merge-5 | A word's clash is forgotten after 64 more edits of that word (`TextReview.MAX_ROUNDS`). Typing a character and erasing it again 35 times did not show it; typing 70 did. | `known-bugs/run merge-5` |
