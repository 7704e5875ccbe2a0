# Living in a tablet's heap

## The problem

The fault report said that with `-Xmx128m` the "32 MB" cache of documents held 770 MB, and that one 4 MB
document made `doc list`, `query` and `export` die for its whole space. We saw the same at 96df573:
reading 600 reports of 1,000 rows (42 KB each) retained 825 MB, and their export died after 83.

The cache charged a document its encoded bytes. In memory a row of three fields is about 1,400 bytes:
each value has a slot, a list of writes, a write, a value and a string, and each list item two map entries.
That is over 30 times its JSON. By reading, the factor runs from 1 for a long string to hundreds for nested
empty keys, so no constant multiplier is both true and useful.

## Counting

| Option | Outcome |
| --- | --- |
| Encoded bytes times a constant | Not built, for that reason. |
| Soft references, or catching `OutOfMemoryError` | Not built. The error can strike any thread, a sync's too, and neither gives a bound. |
| Add a cost for each operation | Not built. It never falls. A note that is overwritten 200 times would count 200 times. |
| Walk the state at each call | Not built. Right, but a keystroke would cost the whole document. |
| **Add the most that an operation can cost, and walk once those guesses are a quarter of the last walk** | Chosen. It errs high, and costs each operation a constant. |

`FootprintTest` holds the count against what the collector finds, for nine shapes. Our first sizes, from
reading the classes, were too low for one: a list of 3,000 digits retained 1,488,689 bytes and counted
1,432,298. We raised the sizes of a string and of a list item.

A character counts as 8 bytes, though a Latin string stores it in one. Splicing turns it into an int, and
printing copies it several times.

| 600 reports read one by one | Retained |
| --- | --: |
| 96df573, heap of 4 GB | 825 MB |
| Now, 4 GB (the bounds of documents and bundles add up to 101 MB) | 83 MB |
| Now, 128 MB (they add up to 25 MB) | 17 MB |

We did not slim the merge's objects. It would move the limit, but there would still have to be one.

## A document that does not fit

The limit is a quarter of the heap, in `merge.Document` itself, so that undo, past versions, imports, fetches
and audits all have it without asking. A fixed limit for all devices would have made documents that
desktops hold today unreadable.

Merely refusing such a document was our first plan. But then a tablet cannot tell that it was deleted,
and would warn, and fail its exports, for ever. So it merges again as an *outline*, which passes over
operations on the value and keeps the name, heads, attachments and deletion mark. The catalog lists it under
its name and in an index of its own, but gives it no status, so no filter can match it by mistake.

An edit may grow a document to only three quarters of the limit. Otherwise a tablet could write a
document that the next small edit by a shipmate takes away from it.

What remains: a document that was once too large stays so after it is emptied, since the tablet must
replay through its largest state. Starting from a published snapshot would avoid that, but a device with
the history shows only what it computed.

## Long histories

A replay now stops for a snapshot every 30,000 changes or so at this heap, which frees their ids.

`doc history` held every change to sort them. We nearly settled for a refusal and a `--last N` option, taking
the agreed order to need the whole graph. It needs only the start of each run of changes that follow one
another, and a bundle is usually one run. Two copies of a change become ready together and have one id,
so they meet in the queue and need no set of seen ids. A million changes now list in 10 s; 96df573 died after 24 s.

Reading a past version still holds the history, and is refused past about 120,000 changes.

The index that tells whether one change saw another takes about 200 bytes a change when 20 writers all write
at once. Our first cap let it give way to the slow walk that was there for hostile graphs. That was a
mistake: at 128 MB, the fourth 30,000 changes took 39 s, against 0.3 s for the second, and we stopped the run at 100 s. Now
the index forgets its older half and works an entry out again when asked. 300,000 such changes take 8 s,
and soon after that the document is refused.

## What running every command found

We ran the document, query, import, export, file and peer commands at 128 MB against fourteen odd documents (20 million
characters, a million zeros, 55 levels of empty keys, control characters, 280,000 distinct words, and
several just under the limit), a million changes and a 300 MB attachment. The machine was busy, so the times are
rough. With the counting in place, three things still ran out of memory:

| Command | Cause | Now |
| --- | --- | --- |
| `doc verify --json`, 120,000 changes | The report was built as one string | It is streamed. |
| `doc put` of a text of 3 million characters | A string for each word | Refused. |
| `doc undo` of a splice in that text | A boxed id for each character | Refused. |

An existing test caught a mistake of ours: a check on the number of a document's bundles listed them all
once more for each audit. It now runs only when the space's log is long enough to matter.

## Attachments that fail

A file of 1,000,000,001 bytes was refused after 14 s and left 962 MB behind, because the command passed
the library a stream. It now passes the path, and is refused in 1 s. A pipe has no size, so each batch of
chunks is also listed in a row until a change names it, and listed chunks are deleted on failure or after a
crash. The same bytes through a pipe now leave 1 MB. The rows go *before* the change is written: a crash
between the two can leak chunks, but can never delete those of a saved attachment.
