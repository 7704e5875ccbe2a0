# servers-11: a sync on a long link chased a colleague's photos for ever

Status: fixed.

Found by the tester of server fixes, who also gave the cause. A round that fetches over 768 KiB gives up its leases, and so cannot be the last. With one photo saved in each round, none ever was.
It is [core-6](core-6-metered-sync-never-ends.md) for a link that is not metered.

**Fix.** After three rounds that lacked nothing but their leases, a sync keeps them. The next round then ends up to date, or is late and counts towards "current as of". The tester proposed to
let a released round say "current as of". Keeping the lease needs no new claim.

Cost: such a round can hold up the space's writers for one lease, at most 4 s, within the device's allowance.

Test: `ThinLinkStoriesTest.anySyncEndsWhileAShipmateKeepsUploadingLargePhotos`. I saw it fail at a round trip of 4.4 s; at 700 ms it passed before the fix too.
