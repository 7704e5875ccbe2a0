# A node that served nobody kept a device from searching for the cluster

Status: fixed. No data was lost and no answer was wrong, but the device could not sync until someone ran `org connect`.

Seed 300000019 failed at 5aeb160c and at 7ad6ba7d with "progress: tablet1 cannot sync". A lying gateway had given the tablet an early map under version 1000. Of its four nodes, two were off, one had new keys, and
node 1 had been declared lost but ran on. Node 1 had no revocation lease, so it sent the tablet on. It sent no map, since the tablet's seemed newer.

The first guess was that node 1 failed to adopt version 40, because its peers kept sending that and refusing its requests. It had adopted it. Those were the regular calls to a node that has left, and the right refusals.

There were two causes, both in the device's search.

1. It searched only after five attempts in a row had opened no link. Node 1 opened one in every round. An honest host can cause this too, with a node that is cut off from the others and then replaced.
   Now a node that turns away a device that insists also starts the search, which goes on across open links until some gateway takes the device. Finding that node again does not end it.
2. The search set aside a map that was no newer than the device's, even if it said that its sender had left. Such a map now gives addresses to ask at, as a newer one did. It is still not believed.

Two other fixes were considered and not built. A node that has left could always send its map, but one that is cut off does not know that it has left. Every `GO_ELSEWHERE` could count as a failed attempt, but long lines send
devices on too, and searches would add handshakes to a storm. For that reason a gateway that has so much as pulsed does not count as having turned the device away.

`MoveStoriesTest` has two stories that failed before: `aNodeThatHasLeftPointsTheWayThoughTheTabletsMapClaimsToBeNewer` and `aNodeThatWasCutOffAndReplacedDoesNotKeepATabletFromSearching`. The seed and the check are unchanged.
