# A former host's word still saved work, in two ways

Status: fixed. Both were found once the simulation crossed a change of hosts with moves, though neither needs a move.

That crossing first failed in the harness: its stand-in for the map's authority went on governing the former cluster. It now begins again with the new one.

**A photo that came late** (seed 8300000014). A departure leaves a header without parts vouched for, so that the device can report its loss. A shipmate then brought the parts, and the photo counted as saved, and could be evicted.
Now an attachment that becomes whole between the departure and the next complete sync loses that word.

**A write that failed half way** (seed 8100000020). An engine may keep the first batches of a failed transaction. It kept the notice and not the departure, and the device said "saved" until it was opened again.
It now looks for a stored notice after every rollback, as it does when it opens.

**Tests.** `RelocationStoriesTest.aPhotoThatAShipmateCompletesAfterTheNoticeIsNotSavedOnTheFormerHostsWord` and `aNoticeThatOutlivesAFailedWriteIsFollowedAtOnce`.
