# A sync is rounds that start from the disk

**Problem.** A sync can lose its gateway, a replica, its link or its lease at any step. Handling
each failure where it happens multiplies states, and P4 has to hold in all of them.

**Choice.** A round builds all its state from the store and the outbox. Any trouble ends the round,
and the next starts afresh. There is one way to complete: a leased round whose signed answers named
nothing missing. Resuming after a crash is then the same code as going on after a hiccup. The options
below were weighed on paper.

**Ids first, or bodies first?** Streaming bodies after the cursor saves a round trip. But a returning
tablet already holds about 4,700 of its crew's 16,000 new changes, and the three replicas order their
logs differently, so a change of gateway would send it everything again. Listing ids first is exact,
and that round trip is shared with the offer of the outbox. Short tails do come with the answer, or
the last round in a busy space would always find one more bundle to fetch.

**Who counts the quorum?** The gateway could merge three answers into one. But it belongs to the host
and can be stale or cut off, so the device has to check signatures anyway. The gateway only forwards.

**Frozen or slow?** A timeout on replies cannot tell a frozen gateway from a 256 KiB frame on a bad
link, or from an overloaded server, where reconnecting makes things worse. Pings from the device
would queue behind its own upload. So the gateway sends pulses, the device watches bytes rather than
frames, and the gateway itself says which replicas it cannot reach.

**Three holes found while writing it down.**

1. *An acked item that no cursor covers.* A sync is acked and then cut off, and the host restores a
   backup. Every cursor still matches, so the tree comparison never runs. Items therefore stay in the
   outbox until a sync completes, and are offered again on each new connection.
2. *"No grant" plus "here is your space" is no quorum.* The replica that lacks the grant lists
   nothing, yet may be one of the two that acked a bundle. The two answers must be of one kind.
3. *A listed item that the source no longer has.* The first draft recorded any item that a peer could
   not supply as damaged. If the peer was wiped between listing and fetching an unacked item, nobody
   would ever have it, and no device could say "up to date" in that space again. A source now says
   whether an object is damaged or unknown, and unknown only fails the pull.

**A departure from the design.** It has the reader copy a bundle that only one replica listed to a
second. Here the replicas' own following does that, within about a second. If the first replica loses
its disk sooner, the reader's cursor for it fails, and the reader uploads the bundle itself. Such a
bundle was never acked, so no promise rests on it.
