# device-9: a rotten notice kept a space's work from shipmates

Status: fixed.

Found by the tester of device fixes. A device lists its spaces from its notices, and skipped one that it could not read. A sync with a shipmate then said "Synced" and offered
nothing of that space, and unconfirmed work there was not counted.

**Fix.** While a notice is damaged, both lists also take each stored space in which the device has a grant. My first test passed without the fix, since the list was still cached.

Cost: until a sync with the cluster mends the notice, the lists load every space's access records.

Test: `SavedStoriesTest.aDamagedNoticeKeepsNoWorkFromAShipmate`, which I saw fail first.
