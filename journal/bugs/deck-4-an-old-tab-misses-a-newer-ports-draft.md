# deck-4: an old tab misses a newer port's draft

Status: fixed.

The tester of the app's newest fixes found it, and the cause is theirs. It is [bridge-3](bridge-3-saved-beside-a-stranded-draft.md) by another way in: a tab stayed open while the app went to another port and back,
and said "Up to date" without the typing that was left there.

**Cause.** A page asked for the former ports once in its life.

**Fix.** It asks whenever its events reconnect. The proposal ended there, but that is not enough: a page's security policy names the ports that it may frame, and is fixed when it loads. So for a port that came later, the page says that edits may be missing,
and offers a reload, which fetches them. Any new tab fetches them too, and the old one's banner then goes.

**Not done.** Allowing frames from every local port would let the page show another program's. Reloading by itself would end the user's undo steps.

**Cost.** One small write in the app's folder whenever a tab comes into sight.

**Test.** `StrandedDraftsTest.anOldTabTellsOfAPort…`. I saw it fail without the fix.
