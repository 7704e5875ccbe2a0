# refusal-2: one refused space held up a background sync in all the others

Status: fixed. It came with the fix of [refusal-1](refusal-1-a-refused-new-space-keeps-a-sync-waiting.md), and was in no release.

**Found by** a tester who read that fix. It was shown in the simulation, not on real processes.

**Cause.** A background sync also failed at once, and so hung up and waited, for up to five minutes. Meanwhile no edit went either way in any space.

**Fix.** A sync that stays online goes on for a minute beside such a space, and then fails with the refusals. If its timeout comes first, it names them too.

**Wrong guess.** That it should simply go on, as it does beside damaged work. While the other spaces are busy it then never ends, so its status names no reason, and the refused work is not offered again.

**Test.** `GrantStoriesTest.aBackgroundSyncWhoseNewSpaceIsRefusedServesTheOthersAndTriesItAgain` failed before, and with the wrong guess.

**Cost.** A background sync's status shows the refusal after a minute, and a refusal that has passed is noticed up to a minute later.

**Left.** It still waits after each such minute: about a second if changes moved, and longer each time if none did. Refused work in a space that the device can read fails a background sync at once, as it always has.
