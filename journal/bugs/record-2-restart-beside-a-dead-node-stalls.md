# record-2: a restart while a dead node is being replaced stops partitions for good

Status: fixed.

**Found by** the tester who recorded clients' requests. A process was away for 6 s during the moves off a dead node. The moves were called off, which is a new epoch, and the process
then waited for both peers, the dead one too.

**Cause.** A process may resume as if it had only been paused, but its note of the last vote counted for one epoch only. A paused process keeps its vote across epochs.

**Fix.** One rule, `Replica.keepsVote`, now serves both. The note gained the slot, which the rule needs. The report proposed to let the waiting replica carry on in memory. That would miss a process
that learns the new epoch before it makes its replicas, so the test is made whenever a replica is made.

A node cannot have left and come back unseen: coming back takes its vote as a newcomer, which overwrites the note. A note from 0.2.0 has no slot, and counts for its own epoch as before.

**Test.** `MoveStoriesTest.aProcessThatRestartsBesideADeadNodeVotesAgainThoughTheEpochHasChanged`.
