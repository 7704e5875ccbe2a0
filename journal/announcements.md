# Announcements, in place of a request held open for each partition

## The problem

Each replica kept a `Follow` open at each peer. While a partition grew, it was answered every second with
a scan of the feed and 24 ids for each grown space, and the follower then rewrote a cursor for each
space and one for the feed. Idle, it was answered every 5 s. Nearly always the gateway had delivered
the items already.

**A wrong guess:** that this made up most of the 1,900 frames a device in a small storm of the busy kind on
12 nodes. Counted by kind at 066db37, `Follow` and `Feed` were 116 of 1,940. `Push` was 1,278.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Pack the existing frames into one for each peer | Fewer frames, but every scan and cursor stays, and an older node cannot unpack them. |
| Compare a digest of each partition | No store has one, and in a storm it differs all the time through items in flight. |
| Push the feed, and move the cursors on its word | The cursors are what a restarted replica trusts. A page of the feed that is not the last does not cover all before it, and an item that is only marked damaged reaches no observer. Each would need its own argument. |
| **Push hints from memory, and move cursors only by reading the feed, rarely** | Catching up is unchanged, so it is as safe. A wrong or lost hint costs time. |

The held request stays for a replica that does not vote, or hears no announcements. That is also how
old and new nodes work together: `release/mixed-fleet` passed against 96df573.

## What it gained

On a heavily shared machine, with counters added for the runs. Frames received by nodes, for each device:

| Storm | | Follow and Feed | Replicas' List and Listing | News and its replies | All frames | Server CPU, ms | First sync's p99, ms |
| --- | --- | --: | --: | --: | --: | --: | --: |
| A fifth of `port-dense` | Before | 23.0; 23.4; 22.9 | 0 | | 114 | 53.8; 50.5; 46.9 | 315; 267; 205 |
| | After | 3.8; 6.4; 3.6 | 0 | 0.8 | 99 | 62.4; 51.2; 46.7 | 1,860; 494; 3,424 |
| Busy, 12 nodes, one run each | Before | 116 | 1.0 | | 1,940 | 361 | 1,520 |
| | After | 13 | 9.4 | 13 | 1,890 | 417 | 1,840 |

The frames fell by 70 to 80%. **No gain in CPU was shown.** In the two runs where the servers' rose most,
the devices' rose too (204 to 263, and 641 to 706), though their code was the same: that is the neighbours.
The p99 was worse in every run after. The machine's load was up to five times its cores, and the run at 3,424 ms
had live acks of 1.8 s and hedged reads but no more following; I did not find the cause.

Lists rose, since a cursor that is 20 to 40 s old is often more than 24 ids behind. The tree folds in
`tidy` were left alone, and not measured.
