# One change for every try

## Problem

A write with an id must count once however often it is sent. After a rollback that leaves no trace, the second try meets the very state that the first met, and made a second change:
a row or a sentence showed twice (signal-10). So did a first try that had reached only a node which was replaced and came back (sextant-3). Three releases tried to detect the rollback, and each left a case.
`ReplayedQueueTest` now replays random queues after such a rollback. Before the change it failed at its second seed; a study that we were given counted 666 failures in 1,000 (not our figure).

## Options

| Option | Outcome |
| --- | --- |
| Detect more rollbacks | Impossible for a whole disk. Kept for what it does see, since tries under two keys still differ. |
| Merge two rows into one | Changes what stored changes mean, so 0.5.0 would show other values. Not built. |
| Undo the second try when the two meet | The rest of the queue rests on the second try's row. Not built. |
| **Make each try the same bytes** | Chosen. The id is a hash of the bytes, so stores and the merge see one change, 0.5.0 too. |

Two things differed between tries: the nonce, and the author's time.

## The nonce

The study's trial derived it from the document's own encryption key, through the label of a key derivation. We use the generic SIV construction instead: an HMAC-SHA256 of the write's id, the associated data and the plaintext,
each with its length, under a key that is derived for this alone, cut to 96 bits. AES-GCM-SIV would be the packaged form, but 0.5.0 could not decrypt it.
Two different changes share a nonce with the chance of random ones, so NIST's bound of 2^32 messages a key applies, and a key serves one document in one epoch. A reader who had not written it found it sound, and named two small leaks. The host sees which changes have such a nonce, and that two tries were one.
And a holder of the epoch's key could confirm a guess of an erased change from its id, if the write's id can be guessed too.

The write's id is an input because of the empty changes that join very many heads: two writes of one version would otherwise make the same join twice in one bundle. I first missed that.

I also missed that the JDK's `Cipher` refuses the key and nonce that it last used. A tester found that each resend failed after a first try that the disk had refused (garboard-1). Each such change now gets a `Cipher` of its own.

It costs 12 bytes for the nonce, which a counted one does not need, and 5 for a time that can no longer be left out. The merge's mark of such a write already takes more.

## The time

| Option | Why not |
| --- | --- |
| No time at all, as in the trial | The page gives every edit an id, so no history would have times. Worse, a change with none inherits its predecessor's, which is a wrong answer. |
| An empty change after it, with the time | It becomes the head, so the caller's next edit is of an old version, which costs a replay. |
| The time of the bundle | A bundle is sealed up to three weeks later. |
| A `time` beside the id | Three calls of the library, three of the local API and the page's drafts would each gain a field. |
| **The id is a UUID of version 7** | Chosen. It is standard, and whoever keeps the id keeps the time. |

Any other id gives the change minute 0, which reads as unknown. That is the price: such programs lose `written_at` until they change their ids. We chose a missing time over a doubled finding.
0.5.0 would show minute 0 as 1970, so below format level 0.6 those ids keep the device's clock, and the old risk (garboard-2).

## A write that starts a key

After any revocation or raise, a space's next write starts a new key. So two tries had two keys with nothing between them (cathead-1).

| Option | Outcome |
| --- | --- |
| Start the key in the sync that brings the news | Not built. Every writer of a crew would do so at once, in idle spaces too, for one more round in port. |
| Have an admin do so, as in large spaces | Not built. It adds a record to every space at each revocation, and helps only if an admin syncs first. |
| **Make that record the same bytes too** | Chosen. Its key, nonce and HPKE secrets come from NIST SP 800-108's counter mode, keyed by an HMAC under the device's seed. |

The HMAC covers the space, the grant, the records' heads, all that is sealed, and each recipient's keys. So one key never goes to two sets of devices, and no nonce meets two plaintexts. Whoever has the seed can derive the key, but could already unwrap it. A second reader, who had not written it, found that sound.

## Three admissions that proved real

| Bug | Cause | Rule now |
| --- | --- | --- |
| fairlead-1 | Two equal edits with no id were taken for one write, so the increments after them, with one id, counted once. No restore was needed. | Only an id or a `repeat` says that two edits are one. This reverses fairlead-5, whose story has the very same bytes: a caller who sends an edit again with neither has made two. |
| marlin-1 | A restored device refused old writes with ids, but made repeats anew, and the increments after them counted again. | It refuses both until it has synced. |
| pennant-4 | If a version was too large to rebuild, any edit with a used id was answered as made. | It is refused, saying that an edit with that id was made. A true retry gets that refusal too. |

A tester then found two more ways to forget one's own write. After a salvage gave up a bundle that a courier had saved (keelson-3), the second try is now the same change. After a space was erased and granted again (keelson-2), the grant
differs, so the device counts as restored in that space. The row that records the erasure already says so, and no new one was needed.

## What is left

Tries under different keys or grants are different changes. So are those of an undo or a choice that names no version, if other edits arrived between them. A restored folder waits for a sync, and after a rollback with no trace the merge still counts increments once, and shows doubled rows as a conflict.

An undo or a choice can now name its version, and the page's always do (garboard-4). It is checked against the present, so that it is refused as before, and then planned and made in the named version.
That costs up to three reads of the history, and only if an edit has arrived since. An undo that is too large for one change is then refused. Both tries are planned with today's holds, so an admission between them still makes two changes.
`ResentUndoTest` lets a shipmate's edits arrive at random before the read, before the first try and before the second.

For garboard-2 no sound cure was found. The tries are one change only if their time comes from the request, such an id has none, and 0.5.0 has no way to be told "unknown". So it is a limit until the level is raised. These were not built:

| Option | Why not |
| --- | --- |
| Below level 0.6, let such a change inherit its predecessor's time | Every such write would get a wrong time, to spare a rare one a conflict. Raising the level ends it. |
| Make an undo or a choice in the least version that has all edits of its fields | Each would fork the history and cost a replay, and would miss a later deletion. An edit of the same field between the tries would still double it. |
| Give the later of two changes with one request's mark no effect | Edits that were made in its row or sentence would vanish, with no conflict. |
| Give such a change no time and a second, needless dependency, since 0.5.0 then inherits none | Every program with such ids would lose its times before anyone chose to raise the level, and 0.5.0's merge has never met such a change. |
| Refuse such ids below level 0.6 | It stops programs that work today, to spare a rare write a conflict. |
| Require `seen` of every undo and choice with an id | The same. |

That is why `Twins` and `Tries.passesForAnother` stay, though the study hoped to delete the second.
