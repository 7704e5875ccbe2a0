# Unfollowing, freeing, and attachments on demand

## The problem

The promises leaned on every device holding everything. A device that took a bundle could upload it
again, and a cursor could never be ahead of the store. Leaving data on the cluster breaks both. The
options below were weighed by argument; only the chosen ones were built.

## An unfollowed space

Not reading it at all is cheapest. But the device would miss its own removal and a request to erase, and
a grant that it made there could never leave the outbox. So it is read like `--access-only`.

Two hazards turned up while reading the code that assumes a whole space:

- A removal keeps only the bundles that the remover holds. On a freed space it would have held every
  edit that the removed device ever made. It is now refused until the space is back.
- A running pull decides what to skip, and saves its cursor later. Freeing in between would leave the
  cursor past deleted items, with only the comparison of the logs' lengths to notice. Every sync's loop now
  checks a version at the start of each turn under the lock, and starts again or fails.

SQLite does not shrink by itself. `VACUUM` copies all that remains, so new stores use incremental
vacuum, and old ones are converted at their first freeing. Freeing a space with 100 MB of attachments
took a device from 101,470,289 bytes to 118,865, in 1.5 s for the whole command (one run, on a loaded
32-core VM).

## A bundle without its attachments

A sync may take a bundle that only one replica has. If that disk is then lost, an ordinary device uploads
the bundle again. One without the attachment cannot, and all that it built on the bundle could never be
acked.

1. **Let replicas take a bundle without its parts.** An ack would no longer cover all that is needed, and
   any writer could leave every member for ever short of "up to date".
2. **Leave the parts only when both replicas list the bundle.** The pull from the first replica does not
   know what the second lists, once there is more than a page.
3. **Download them afterwards, unless the logs were of equal length.** In a busy space they seldom are,
   so the link would pay just when it matters.
4. **Put the bundle in the outbox, as one to confirm.** The next round offers its id, and a replica signs
   for it only if it has the parts. This needed no new message.

With 4, a metered sync of ten bundles with 100 MB of attachments received 6,926 bytes and sent 2,918.
Without `--metered` it received 100,249,591.

What remains: if every server loses the bundle and no device has the attachment, work built on it cannot
be saved. A shipmate refuses such a bundle, because a hostile member could otherwise plant one whose parts
never existed. Passing the receipts along would lift that, and was not built.

## A miss

The later download of what was left has its own connection, and at first was not counted. The first run
through the commands reported 1,217 bytes received for 90 MB.
