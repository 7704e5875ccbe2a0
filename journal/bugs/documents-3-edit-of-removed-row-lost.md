# An edit of a removed row was lost if the remover had also edited it

Status: fixed.

**Found by** the tester of documents. Bo set a finding's text. Apart from him, Ada corrected the same field and removed the
finding; or she removed the finding and then its list or section. Bo's edit was in no value and no conflict.

**Cause.** The state forgets removed values, so a conflict rebuilds one by replaying its history without the removal. That
gives one JSON value, which has only the winners of the conflicts inside it. Ada's own write or inner removal won there. The
result equalled what she had seen, and nothing was reported. The same held wherever a conflict offers a whole value.

**Fix.** `UnseenEdits` states the rule directly, after the older code has had its say. It lists the writes, insertions,
increments and typed characters that nobody who had them replaced. For each that neither the document nor an outcome shows, it
replays the place as that edit's author had it, with the others' work that does not compete, and adds that as an outcome.
Conflicts are derived, so edits that were hidden before the upgrade are offered after it.

I kept the older rebuilt value as the first outcome: with one editor, or editors of different fields, it is the best one.

**The random test.** The tester's fuzzer and ours checked that devices agree, and they did agree, on the loss.
`NoEditIsLostTest` writes each letter once, and notes what each author could see before an edit and after it. It failed in 18
of its 600 histories before this fix. In runs of up to 80,000 histories it then showed these, each of which is fixed:

- An edit inside a container whose write is held was hidden behind an older value, and its author's own version no longer
  showed it. As a last resort the replay now makes the containers on the edit's way, and keeps its items.
- After an undo, rival writes inside an object that had lost against another write were offered nowhere.
- In the intended document of an undo, a splice erased a rival string that someone else had spliced meanwhile.
- A correction that changed nothing still ended reopened conflicts, and counted as harmless though it was written while other
  changes were held.

Three failures were the test's own. It did not count a letter as replaced while an outer conflict still offered it. It asked
for a chosen value that a concurrent remover had seen. And it counted undos and redos by parity, though one between may be held.

`ReversalTest`, at 6,000 seeds, showed one more: an insertion at the start of a list was placed differently in the intended
document once a string at the same key had been copied, so an unrelated undo moved items.

**Cost.** Listing such a conflict sorts and scans the place's history once more, and replays it up to five times for each
further outcome.

**Tests.** `UnseenEditsTest`, `NoEditIsLostTest`.
