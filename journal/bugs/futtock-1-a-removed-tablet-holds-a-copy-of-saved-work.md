# futtock-1: A removed tablet called its saved report held, for good

Status: a limit. The tablet says that it cannot tell, and an admin can end it.

**Found** by a tester, with the cause. A removed tablet is put back from a copy with an unsealed edit, and seals it again. The removal keeps the first bundle with that edit, which the tablet may no longer fetch, and holds the second.
Since hawser-8 the admin's list leaves such a copy out, so there was nothing to admit.

**Fix.** `space admit --all` and `Space.admitAll()` admit those copies too. `HeldCopiesTest` has it.
The tablet cannot know what is in a bundle that it may not read. It does know that its removal keeps a bundle of its own that it lacks. Its warning then says that the members may have the same edits in effect, and names that command.
The status stays `held`, which errs on the safe side: the other choice calls an edit that really is late saved.

| Not taken | Why |
| --- | --- |
| Serve a removed device its own kept bundles | They need other members' bundles, and a new right at every replica. |
| Serve them only for their changes' ids | A bundle with old and new changes needs a hold for each change, and what is held would no longer follow from the stored items. If the kept bundle proves late, the tablet says "saved" wrongly. |
| List kept changes, and not only bundles, in the removal's digest | It has room for 8,192 ids, and a bundle may have 1,000 changes. |
| Admit such copies at each sync, or with any admission | The copy in effect may yet prove late, and no person would have decided to keep it. |
