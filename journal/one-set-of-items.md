# Everything in a space is one kind of thing

**Problem.** The design names six things that must be stored, replicated, relayed and acked:
bundles, access records, wrapped keys, attachment chunks, snapshots and inbox entries. Six paths
through the store and the protocol would mean six sets of crash and resume bugs. They cannot simply
share one set either: a member of a 40,000-device space must not download 40,000 wrapped keys, and
superseded snapshots must be deletable, while Merkle trees only compare equal when sets are equal.

No option here was benchmarked. They were weighed on paper, before any code.

| Option | Why not |
| --- | --- |
| Everything in the log, with an audience on each entry | A device's set is then never the replica's. It needs a second tree, and a shipmate must still relay wraps that it is not meant to keep. |
| Chunks in the log, wraps and snapshots in side tables | Attachments resume for free, but cannot be left for later, and abandoned uploads reach every device. Three mechanisms. |
| Wraps in a flat list of sheets named by the epoch's record | For 40,000 members the best split is about 330 sheets: 10 KB of ids plus 10 KB of wraps, twice the 10 KB allowed. |
| **Small signed items in the set; anything large as parts that items name** | Chosen. |

**Choice.** Bundles, access records, snapshot headers and notices are items, which every member
holds. Chunks, key sheets and snapshot bodies are parts, and a part may name more parts. Each reader
decides which parts it wants, and the sets still compare equal. An inbox is a space that only its
owner may read.

**Consequences.**

- Parts would cost a round trip after their bundle, so a bundle with at most 16 brings them along.
- Notices are unsigned and derived from the grant. The design acks the inbox entry before the grant,
  but a shipmate may be the one who uploads the grant. Now whoever holds it can make its notices. The
  price: any enrolled device can put junk in an inbox, which makes that device's syncs larger.
- A notice names the grant, not only the space. The first sketch named the space, and then a device
  that was removed and granted again would have seen nothing new in its inbox.
- Access records need only other access records, although a removal names bundles. Otherwise a
  sync of grants alone could not store a removal, and a new member could not upload its own grant
  ahead of the bundles that it relays.
