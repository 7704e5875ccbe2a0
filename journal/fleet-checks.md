# Checking a fleet run without disturbing it

Every "up to date" must be compared with what the device's store holds, and every read with the
edits held. At full size that is 40,000 syncs over stores of some 75,000 changes each, on the same
cores whose latency is being measured.

## What a store held

| Option | Verdict |
| --- | --- |
| Believe the sync's callbacks | Rejected: they are the claim under test. |
| Read the store after each sync | Rejected: it would hash several times as many changes as the sync downloads, in the timed phase. |
| **Note the arrival log's length, and read the store once afterwards** | Chosen. The log only grows, so its first n entries are what was held. |

The audit of all 268 stores of `port-small.json` took 3.7 s, after the timed phase. It also shows
that the bodies can still be read after a reopen.

A record cannot list the ids held, or it would be as large as the indexes. A bundle needs its
author's previous one, so an honest store holds a prefix of each author's bundles, and a count for
each author says which. A sum of the ids' first 8 bytes shows that they really are those. The
product must not trust such a sum, since members can craft collisions; nobody in a run does.

## What a read should show

The check takes no dependency from the product. One edit depends on another if the second was in
its author's store at the last mark before the first. Marks may miss a change that was pushed just
before an edit, which makes the check more lenient and never wrong. Only edits to documents that
someone will read are recorded. The history's values are not recorded at all, but drawn again.

Live devices needed one more rule once changes were pushed to them. A missed change could arrive
between a sync's completion and its mark, and hide the miss. So for them a bundle counts only if it
was stored before the moment of completion.

One rule is read loosely. A sync must get acks for "every change it held at the start". A live
device often holds a change that it downloaded a moment ago, whose author's receipts a lease still
holds back. Only a device's own changes and its shipmates' are held to that rule.

## One script for one machine and for a thousand

The first idea was workers that never talk: fixed start times, and a record each. Three things need
more. "Busiest" is a sum over all device machines at one instant. The three-copies check needs the
acked ids at the servers while the deadline runs. And set-up has several barriers whose lengths are
unknown. So workers meet at a hub that only collects posts by topic, and a single machine runs the
same script with a team of one. The hub also gives the clocks' difference, which the checks must
allow for: 0.22 ms between five processes on loopback.

The first hub failed the whole run when any worker went away. That would throw away a thousand
machines' records for one lost machine, and rule out cutting a server machine's power on purpose.
Now only a loss during set-up does that, and a worker with only servers can resume from a
checkpoint. On loopback, one of four such workers was killed 3 s into a 20 s storm and resumed 4 s
later, with no violation. It has not yet met a real power cut.

## Can the checks fail?

`RunCheckTest` feeds them a made-up record for each kind of breach. Bugs were also planted in the
product, and `smoke.json` was run on it:

| Planted | Result |
| --- | --- |
| Counters above 200 read one too high, on every device alike | 9 violations |
| Replicas ignore read leases | Not caught: 16 devices seldom meet in so short a window |

## Mistakes

- The throttled socket blocked on a read of zero bytes, which `readNBytes` makes once it has all it
  needs. Its own test hung, so the module's tests now have a timeout.
- The first full run was expected to turn up wrong answers. It found none, only a race in opening a
  gRPC stream that cost one sync a retry.
