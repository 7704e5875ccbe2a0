# K46: moves never finished beside a flapping node

Status: fixed.

The project's own record had it, and the tester of open bugs wrote the script: with a stayer that is silent for 6 s of every 7, no partition of 66 moved in 40 s. It showed that again for me.

**Cause.** A move needed both stayers to answer from its start to its end: through the copy, and through the newcomer's 4 s of waiting for leases. After 3 s of silence it was called off, even if the newcomer
already voted, and the newcomer then erased what it had copied.

**Fix.** The stayers are needed only until the copy is made.

- A move whose newcomer votes is finished, whoever is silent. One whose newcomer only waits out the leases gets 8 s.
- A newcomer keeps its copy for a minute after a move is called off, so each try goes on from the last, and a large partition gets there too.

The record proposed copying before the joint epoch. That needs a new kind of placement, which nodes of 0.2.0 cannot read, and would still need these two rules for the joint epoch that follows.

**Cost.** If a stayer dies just after the copy, the partition waits for the newcomer's vote, at most 4 s, where it waited 3 s for the move to be called off. A called-off copy takes room for a minute more.

**Tests.** `ControllerTest.aMoveWhoseCopyIsMadeOutlastsASilentStayerButNotForLong` and `MoveStoriesTest.aNewcomerKeepsWhatItHasCopiedForAWhileIfItsMoveIsCalledOff`. I saw both fail without the fix.
