# What a device keeps for undo

An undo became an ordinary edit with no mark ([undo.md](undo.md)). That left the library three jobs: to know the stacks, to
find the history that an undo needs, and to keep the links from restored rows and characters to their originals.

## The stacks

0.3.0 rebuilt both stacks from the front of the history, or from the local snapshot when four conditions held. `canUndo` had a
shortcut of its own, which looked at 64 bundles.

| Option | Outcome |
| --- | --- |
| Store the stacks | Not built. Every keystroke would write a second row, and the logs of earlier releases would need a migration. |
| Read the device's own changes backwards | Chosen. Bundles name their author in the clear, and a private row says what each undo took back, so only the step itself is decrypted. The shortcut went. |

Every release wrote that row, so old logs need no migration. Their corrections have a mark and no row, and are passed over.
`StoredFormatsTest` redoes and undoes on devices that the three releases wrote.

Marks used to stand in for rows that were deleted when a space was freed. Now freeing keeps them. Otherwise the next undo
would have taken an undo for an edit, and redone the slip.

A refusal drops its step, but a call that throws rolls its writes back. So the refusal is carried out of the transaction as a
value, and thrown after the commit. Without that, one refused step would block the stack for ever.

## The history

The local snapshot moves on every 1,000 changes. An edit just before it cost a read of the whole history, and a small heap
refused that.

| Option | Outcome |
| --- | --- |
| Stream each version from the store, finding its past from the unencrypted dependencies | Written, and dropped before it ran. `Undo` takes a start and the changes up to the present, so it would have decrypted as much, with twice the code. |
| Store the old values with every edit | Not built. It slows every edit for the sake of the few that are undone. |
| Keep the snapshot that the device's latest edit followed | Chosen. It shares its sections with the newer one, and only documents edited on this device have it. |

With 5,000 changes before an edit and 1,100 after it, `UndoTest` demands fewer than 1,200 decrypted changes. An edit older than
both snapshots still reads everything.

## The links

One row for each undo, of the latest 1,000 and within 1 MiB for a document. A missing link can only cause a refusal, so the bound
is safe. Earlier releases kept none, and an edit inside a row that their undo restored is refused.

## In the app

A refused write locks the form until the user retries or discards, because later edits may build on it. Nothing builds on an
undo that was not made, so its refusal is a notice, and the step leaves both stacks.

To ask before going back into a conflict, the history page could have listed each version's conflicts. That would guard only
this app. The library refuses instead, and the page asks when it gets that refusal.
