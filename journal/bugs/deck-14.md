# deck-14: after an outage, text waited behind photos

**Found** by the tester of the page. After two nodes had been stopped and started, typed text was saved only after 24 s of photos.

**Cause.** Edits overtake photos on the standby link. After four lost dials there was none until a sync had ended, which is what the photos kept from happening.

**Fix.** Two rules. While photos move, the standby is dialled again, after a pause that doubles from 0.5 s to 16 s. And while there is none, edits overtake on the first link.

**What failed.** The first rule alone, with a fixed pause of 10 s and then with the doubling one. In the story one node is still down and another is catching up, so only one gateway takes devices, and no second link can be had at all.

**Test.** `BesidePhotosStoriesTest.andOneAfterAnOutage` failed before, and with each of those two.

**Left.** Without a second link, others' edits are still read only when the round ends.
