# fence-1: a replica was in sync with a wiped peer

**Found** by the outside tester of the servers' core, who also gave the cause. Beside a fenced node, one lost disk made readers "up to date" without an acked report.

**Cause.** `Follower` credited a page of a feed to the process that sent it, whoever answered its pulls. A wiped successor answered them with empty logs.

**Fix.** Such a pull fails if another process replies, and the feed is read again. Calling `sawProcess` on every frame was not taken: two twins could then restart a copy for ever.
Repairs still take any process's answer. What they do not get stays marked as damaged, so nothing is claimed for it.

**Test.** `FenceStoriesTest.aFeedDoesNotCountIfAWipedSuccessorAnswersItsPulls` failed before.

**Cost.** A page is read again if its peer restarts meanwhile.
