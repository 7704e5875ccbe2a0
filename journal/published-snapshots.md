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

## First figures

A one-off program that became `bench fetch`, at 9641091: one writer, three server processes, no fsync on
devices, a 32-core VM at a load of about 50. A fetch is the median of nine new devices, each from its
invite to the value, and its bytes are the last one's, which include everyone's grants.

| Changes | History | Fetch | Fetch with 900 later changes | Load on a device with the history |
| --: | --: | --- | --- | --- |
| 100,000 | 5.0 MB | 144 ms, 44 KB (0.9%) | 114 ms, 83 KB (1.7%) | 3.0 ms, no change decrypted |
| 1,000,000 | 50 MB | 73 ms, 73 KB (0.1%) | 87 ms, 112 KB (0.2%) | 1.8 ms, no change decrypted |

A snapshot is replaced some time after 1,000 changes, so at 100,000 a fetch just before that can pass 2%.

Our first `bench history` run, set against the peers' figures in MEASUREMENTS.md rather than against our
own slower run of them, misses the aim of 0.5 in three columns: applying fields (254 against 452 ms),
applying text (128 against 242) and the late merge of text (4.8 against 3.8).

## Where the time goes

Shares of flight-recorder samples in `bench history`'s jobs, on a busy VM:

| Job | Decrypting | Parsing bundles and hashing | Merging |
| --- | --: | --: | --: |
| Text, apply | 47% | 16% | 32% |
| Text, late merge | 22% | 9% | 47%, of which 27 points read the text's metadata |
| Fields, apply | 28% | 31% | 23% |

Decrypting a keystroke costs more than merging it. Encrypting a bundle as a whole would remove most of
that, but a change could then not be verified and read alone, so we did not try it.
