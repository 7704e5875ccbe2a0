# page-6, page-7, page-10, page-11 and others: The page acted on part of what it knew

Status: fixed. They come from studies that the project was given, not our own.

| Bug | Cause | Fix |
| --- | --- | --- |
| page-6: Undo after an import erased the edit before it | An import was no step. | The device returns its changes, and they are one. If the answer is lost, the step is barred: Undo says so, and does nothing else. *Import reports* forgets the steps of that space. |
| page-7: An amendment named the wrong row | A default's rows had no ids, and rows without were paired in order. | They get ids. Reports that lack them pair such rows only if as many are left on both sides, and otherwise list them as removed and added. Pairing by likeness was rejected, since it can name the wrong row too. |
| page-10: A binned photo was attached | `detach` knew only what the device had last listed. | A photo that waits is dropped, and its step barred, since an undo would bring back only its name. One that is on its way is detached from the version that has it. |
| page-11: An erased report's title survived | Only the open report heard of changes. | So does any report with a remark, and each tab asks about the drafts of the others. Asking their owner would have left it to a tab that may be frozen. |
| A new report was on the built-in form | "No forms" and "not read yet" were the same empty list. | *New report* asks the device, and shows a sheet if that takes over 0.3 s. |
| `readOnly` was ignored, and guidance was lost | The layout had no place for the one, and the other was only a placeholder. | Both are drawn. `readOnly` stays an annotation, as in JSON Schema: no check can tell who wrote a value. |
| load-2: An unsent admission was not counted | The status left out `unackedItems`. | It has them, and the page counts them when no edit or photo waits. |

The tests are in `FormsPageTest`, `ErasedPageTest`, `AppStatusTest` and `FindingYourWayTest`, which also has the smaller faults.

**Left.** Search matches the ids of a form's rows, since an index can leave out a pointer but not every key called `id`. It does not match the names of a report's own photos, which no index takes.
