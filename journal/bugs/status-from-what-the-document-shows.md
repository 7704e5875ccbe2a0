# sextant-1, plumb-6, fairlead-2 and 3, hawser-8: a status came from a shortcut

Status: fixed. Each earlier fix had named one case: admissions, files that are listed now, the first of a run of held bundles. The trial patches below are from a study that the project was given, not our own.

## Saved means that the saved records give it effect (sextant-1)

| Option | Result |
| --- | --- |
| Look at unsaved admissions (scuttle-1) | Missed removals, grants and members' words. Deleted. |
| The trial: treat unsaved admins' records as overruled | Not run. An overruled removal still suspends its target, which an absent one does not, and the trial passes over records that need no admin, such as a proof. Its search was kept only in memory, so each command would read the whole log. |
| Build the space's access from the saved records alone | Chosen. The same code judges both, and the search goes on from a stored row. There is none if the two have one version, or if the saved records hold nothing. |

`SavedEffectPropertyTest` compares each status with what a fresh device holds that was given only the saved items, and demands equality in both directions. It failed at its first seed before, and 300 seeds pass.
Its first form never made two removals cross, and passed without the fix. It now begins with such a pair, and fails unless a removal has brought an edit back.

That first took the revocation list as it is here, so work that an unsent reinstatement frees was called saved. The second view now has a list of its own, without those.
Calling all of that device's work unsaved would have been shorter, but wrong of all that it saved before its revocation. `LateWorkStoriesTest` has both. No random test reinstates.

## A lost file is named while a present or signed version lists it (plumb-6, fairlead-3)

A salvage now notes every file that it gives up, and `status` asks the document. A signed version counts even in a deleted report, as it does for the report's own status.
Such a notice lasts until a device with the file syncs, or the report is erased. A new case of `RandomSalvageTest` compares the two statuses after attaching, undoing and signing: 6 of its 32 seeds failed before.

**Left.** A file that 0.5.0 gave up while nothing listed it has no note. Its report is still `text_saved`. Taking every unsaved header without chunks for lost would bring fairlead-4 back.

## A file with no header is saved only with the bundle that names it (fairlead-2)

The study said "only if it is here". But short documents are merged outside the lock, where the store cannot be asked. The parts that their bundles name are at hand, and a bundle that lacks its parts was known already.
A long document reads its bundles' headers for this, and only if it lists such a file. `KeptFilesTest` failed before. No random test makes such files.

## A change is held only if every copy is (hawser-8)

Time of one `Device.status()` in memory, the median of the last three of four calls, on a busy machine:

| Option | 2,000 held bundles of one document | 1,000 documents, each with 5 bundles in effect and 1 held |
| --- | --- | --- |
| Before: only the first of a run | 75 ms | 39 ms |
| The trial: a history for each held bundle | 7,443 ms | 35 ms |
| Chosen: each document's bundles once, and none unless some are held and some are not | 24 ms | 52 ms |

The chosen one also drops the guess that two copies start with the same change, which a salvage can break. `OwnPastTest.anEditIsReportedAsHeldJustIfItDoesNotShow` restores and admits at random: 5 of 8 seeds failed before.
