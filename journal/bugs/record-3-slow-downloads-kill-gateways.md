# record-3: devices on slow links ran gateways out of memory

Status: fixed.

This entry also explains the change behind [core-4](core-4-uploads-in-line-kill-gateways.md).

## How it showed

The tester of the cluster under load found it; the steps are theirs. 300 devices each fetched 29 MB of photos at 32 KB/s, from three
nodes with heaps of 2 GB. When we ran their script, two of the nodes exited with `OutOfMemoryError`.

## The cause

Every limit of a gateway counted syncs, frames or one link's bytes. A device that waited for its own link took no place, so any number were
admitted. Each asked for its whole window of 16 MiB, the replicas sent it at once, and it sat in the link's queue. Nothing added up the
queues. A stream also ran past its budget by a whole bundle with its parts, in each space.

## The fix

A reply cannot be held back once it is asked for, since it comes over a link that all devices share. So `Room` decides before a request goes on.

- `ReplySize` says the most that a request can bring, and `InFlight` counts that until the first reply. From then on the bytes count in the
  device's queue. The sum has a budget: an eighth of the heap.
- One device gets a 16th of what is free. An idle gateway thus behaves as before, and a crowd gets ever smaller shares. Streams are
  shortened to the share; no signature covers them, and the device fetches what they leave out.
- Fetches may fill only three quarters, so a device with a few changes to exchange passes the crowd.
- A device's fetches wait apart from its other requests. Otherwise a slow download would stop its upload, and its releases of leases.
- The same counts, by node, keep the links between nodes within their queues.
- A push to a device that is behind carries only ids.

`protocol.md` has the table of limits.

## What we tried, and weighed

- At first a fetch went on whenever any room was free, and a listing counted as a fetch. In the test, a small sync beside ten slow downloads then
  took 4.5 and 6.9 s: the last fetch overshot into the reserved quarter, and the sync's first listing stood behind all the photos. Now a fetch must
  fit whole, and listings use the reserve.
- The tester proposed to stop admitting when the queues are full. That alone would not do: those already admitted go on asking, and one
  crowd with photos would shut out every sync.
- Counts are not dropped by age, since a slow link is what they are for. A request counts as lost when its node has been silent for 5 s, or
  has answered one that was sent 5 s later.

## What it cost

- Slow devices take turns once they hold three quarters of the budget, where before all were served at once until the node died.
- Under load, streams are shorter, so a sync with megabytes to fetch may need a further round trip.
- While anybody waits for shared room, every read and large upload waits for the next look, up to about 5 ms.
- A few map updates for each request. We did not time the sync path.

## Tests

`SizeLimitsTest.slowDownloadsTakeTurnsWithinTheBudgetAndASmallSyncPassesThem` weighs the gateway's queues at every frame. The simulation's
links now have the real limit on their queues, so any run that overflows one fails.
