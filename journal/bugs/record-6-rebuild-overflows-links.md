# record-6: a rebuilding node overflowed its own links

Status: fixed.

## How it showed

The tester of the cluster under load found it; the steps are theirs. A node with an empty disk copied 400 spaces, each with a photo of 1 MB,
over links of 100 Mbit/s. When we ran their script, it had 127 MB after 100 s, and had lost its links 26 times.

## The cause

A space counted as small by its number of items, and each shard pulled 256 small ones at once, asking for a stream of 32 KiB. A stream
stopped only once it was past its budget, so each brought a whole photo. The source's queue passed 64 MiB, the link closed, and every pull started again.

## The fix

- A stream stops before the item that does not fit. The tester proposed to go by the item's weight. That counts each part as 64 KiB, and would have
  kept every bundle with a small attachment out of a 32 KiB stream. So where the weight does not fit, the parts are measured.
- That is not enough. By their own limits, eight shards may still ask for 64 MiB of small spaces, and more of large ones. So all of a node's pulls
  share one window for each peer, of 16 MiB, counted by the most that the replies can hold (`PullWindows`). It also protects a source of the older version.
- A pull gave up after 4 s of silence, which would now be the time in that line. Its clock stands while requests wait there. If the peer
  itself is silent for 5 s, they are dropped, and the pulls time out as before.
- A page of a feed cannot be counted in advance, since a follower's request may be held for seconds. A source leaves out a large one while that
  link is a third full, and the follower asks again.

A newcomer copies by the same code.

## What it cost

About 150 small spaces are in flight from each peer, where there could be 2,048. So a copy of many small spaces over a long round trip is
slower. We did not time it. While one peer's line is full, a pull that another peer has lost is not yet retried.

## Tests

`SizeLimitsTest.aRebuildAsksForNoMoreThanSlowLinksCanQueue`. It also checks every stream against what was asked, and that nothing is sent twice.
