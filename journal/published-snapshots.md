# Publishing, auditing and fetching snapshots

## What a snapshot leaves out

A server with no keys must list the bundles that a snapshot does not cover. One of them may have
arrived long before the covered ones, from a tablet that the publisher had not heard from. We built
only the last of these options.

| Option | Verdict |
| --- | --- |
| The reader lists all the document's bundle ids | Where 20 writers take turns, 100,000 changes are 94,951 bundles: 3 MB of ids, against a budget of 2% of the history. |
| The publisher's place in each replica's log | Needs no new request, but is void once a node is rebuilt, and no auditor can check it. |
| Each author's latest bundle | Wrong when a cloned tablet forks its chain. |
| **A frontier of bundles, and how many it covers** | The same on every store. The count lets the server stop reading headers at the first uncovered bundle. |

The server still scans the document's index rows, so a fetch is not flat in the number of bundles.

## Auditing without downloading

Comparing the root's digest would catch a false state, but not a true header over a body that does not
decrypt: every auditor would be content, and no fetch would work. With keys derived from content, an
auditor computes the ciphertext too, and compares part ids. Devices therefore never download a body in
a sync, and unchanged pages of change ids are uploaded once. The price is that the host sees which
sections two snapshots share. The manifest's name is a keyed hash, because the host knows the change
ids, and could otherwise test guesses at a value.

The audited state is kept beside the one for loading, so the next audit replays only what came since.
That doubles a long document's local snapshot, to about 66 bytes a change.

## A fetched document is read-only

An edit on a false snapshot could name heads that do not exist, and would then wait for ever: lost
work, though it was acked. Its bundle also could not be stored before the bundles that it needs. So we
refuse the edit. The design does not ask for more, but an inspector who fetches a report and then loses
the link cannot edit that report until the next sync.

## What went wrong

- The first plan uploaded a new snapshot with a second, hidden sync. That would have stored and acked
  changes behind the application's back, so the upload now sends snapshots and nothing else.
- Even so, it sent what the snapshot needed. A test of removal once found a member turned away before
  the administrator had synced, which we put down to a background upload carrying the removal. A device
  now publishes only while it has nothing unacked, and it has not recurred.
- The test of a garbled snapshot failed because the forger's own upkeep audited it and published a true
  one. The test now bypasses upkeep.
- Found by reading: an honest device could not have replaced a false snapshot with the true one that it had published before,
  since the two were one item. A header now names the snapshot that it replaces.
- Also by reading: which bundles are held depends on the history's chains, so a device without them
  would have taken every snapshot in a space with removals for outdated. Headers now name only the records. If a fetch meets a former
  member's bundles, it syncs everything rather than guess.

## A run that flattered us

Our first `bench history` missed the aim in only one column, with applying at 0.44 and 0.39 of Yjs's
time. But the peers had run minutes earlier on a busier machine, where Yjs took 578 and 329 ms. Side by
side on an idle one it took about 360 and 210, and three columns miss. Those are the runs in
[docs/internals/snapshots.md](../docs/internals/snapshots.md). We have profiled the misses, and not yet tried to close them.

## Where the time goes

Shares of flight-recorder samples in `bench history`'s jobs, on a busy VM:

| Job | Decrypting | Parsing bundles and hashing | Merging |
| --- | --: | --: | --: |
| Text, apply | 47% | 16% | 32% |
| Text, late merge | 22% | 9% | 47%, of which 27 points read the text's metadata |
| Fields, apply | 28% | 31% | 23% |

Decrypting a keystroke costs more than merging it. Encrypting a bundle as a whole would remove most of
that, but a change could then not be verified and read alone, so we did not try it.
