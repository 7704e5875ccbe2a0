# An upgraded node that lost one index file deleted its old data, and voted

Status: fixed.

The tester of server disks wrote with 0.1.0, upgraded, and deleted one node's `data/CURRENT`. The node made a new index, RocksDB deleted the old tables
and blob files, and the node said that it had caught up. With one other node stopped, no sync completed.

## Cause

The index was created whenever it was missing. In an upgraded store the log's rows count from 0, so the whole log fitted onto the empty index. That brought back the proof
that the disk was not old, and the cursors into the peers, without the data that both stood for.

## Fix

No index is made beside tables, blob files, logs or segments. The store is refused with the advice for a damaged index, and keeps every file. The tester also proposed to start
an upgraded store's rows above 0. With the refusal, no log meets an empty index, so I left the format alone.

A node that this has already happened to keeps cursors past what it lacks. So the first start of this version trusts no cursor of an earlier one: the feed's cursor has a new
name, and while the old one exists, each space is compared with each peer.

## Cost

A node that loses `CURRENT` no longer comes back by itself, even where its log would have held everything. An operator must move `data/` away. The first start after the upgrade
takes a round trip or more for each space and peer, in the background if the node has resumed.

## Tests

`BlobStoreTest.aStoreThatHasLostItsIndexIsRefusedAndKeepsItsFiles`, and `DamageStoriesTest.aNodeWhoseOldCursorsArePastWhatItLacksFetchesThat`.
