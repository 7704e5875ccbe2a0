# K51: the host's loss of a freed space went unnoticed

Status: fixed.

It was a known limit, and the tester of known bugs wrote its script: free a space, restore the cluster to before the last edit, follow.
The device was up to date, with the older value and no warning.

**First fix.** Freeing keeps the id of the device's last bundle ([K29](k29-undo-after-freeing.md)). If that is missing once the space has been read
in full, the sync warns, and returns the bundle's receipts in `losses`. That left shipmates' work, and all the time that the space stays unfollowed.

**The rest.** Freeing also keeps the ids of the bundles that no other needs, at most the newest 1,024. A replica has those only with all the rest. `FreedCheck` asks the replicas
for them after each complete sync on a new link, and warns while a quorum lacks one. The device cannot heal the loss, as it has no copy. A lost snapshot is not looked for: it is a cache, and loses no edit.

**Wrong guess.** The first run warned of nothing. A query's answer carried no incarnations, so no two answers counted as a quorum. Nodes now send them; those of 0.2.0 do not, and
give no warning. The answers are not signed, so this finds a restore or a fault, not a host that lies.

Cost: freeing reads each bundle once, and each such sync sends a small query for each freed space. Spaces that 0.2.0 freed have no ids to ask about.

Tests: `BehindStoriesTest.theHostsLossOfFreedWorkIsReportedWithItsReceipts`, and `itIsReportedWhileTheSpaceIsNotFollowedAlsoIfItIsAShipmates`, which I saw fail without the fix.
