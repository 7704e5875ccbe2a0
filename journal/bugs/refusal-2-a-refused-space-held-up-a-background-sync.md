# refusal-2: one refused space holds up a background sync in all the others

Status: fixed by [setting the space aside](../stopped-partitions.md). Two earlier fixes failed. It came with the fix of [refusal-1](refusal-1-a-refused-new-space-keeps-a-sync-waiting.md), which stays, since it names the reason where there was none.

**Found by** a tester who read that fix. It was shown in the simulation, not on real processes.

**Cause.** A background sync also fails at once, and so hangs up and waits, for up to five minutes. Colleagues' edits come that late in every space. The status names the refusal, and upgrading the nodes ends it.
Refused work in a space that the device can read has always done the same.

**What failed.**

- Simply going on, as beside damaged work. While the other spaces are busy the sync then never ends, so its status names no reason, and the refused work is not offered again.
- Going on for a minute, and then failing. The tester of the sync's fixes showed on real nodes that the device's own edits then waited that minute, against 1 to 3 s without it (spanker-1).
  One sync seals only as it starts, and the story missed that because its edits seal themselves. A removal's first sync would have queued behind it too. So I took it out.

**Test.** `GrantStoriesTest.aBackgroundSyncWhoseNewSpaceIsRefusedServesTheOthersAndTriesItAgain` failed without the fix.
