# binnacle-1: a node that knew it had left still voted

Status: fixed.

**Found by** the tester of the cluster's recent fixes. The three founders are replaced, and start again from old folders while the real cluster is down. Two machines have rebooted.
The third logged that its node had left, and voted 5 s later. A tablet was "up to date" without an acked edit. The script showed it again for me, and its control passed.

**Cause.** [K4's fourth fix](k4-former-replicas-vouch.md) made such a folder an ordinary backup. One backup beside two intact stores needs no operator, so the two stale voters vouched for it.

**Wrong guess.** Refusing vouches below the version at which the node left. The other two catch up from a replica that does not vote, and are then a quorum without it:
with only the node's own vote withheld, the simulation still found the false "up to date". The stale voters can also decide versions of their own, past any number.

**Fix.** The `RestoreRule` has one more reason to wait for the operator. A replica whose generation began before its node left says so in its header. It does not vote, and nor does a starting peer that has heard it.
A confirmation begins a later generation, which ends that. It is a field of its own, since 0.4.0 would take a new kind of history for an intact store.

**Weighed.** Refusing to start is as safe. But a whole-cluster restore starts every node before it confirms, and a confirmation covers only those that run.

**Tests.** `MoveStoriesTest.formerReplicasWaitForTheOperatorIfAnyMachineRemembersTheirLeaving` tries five sets of rebooted machines, with seeded starts. All five broke P4 without the fix.
`DepartureNoteTest.oneMachineThatRemembersKeepsTheOtherTwoFromServing` runs real nodes.

**Cost.** A cluster that goes back to before a removal needs `backup confirm` even if only one machine remembers it.
If the lost cluster's generation came from a clock that was ahead, the new one can be below it. The wait then lasts until that machine's `.left` file in `/dev/shm` is deleted, as by a reboot.

**Left.** Two former nodes that need no third to start: they resume, have a fence, or are vouched for. That is K4, as are peers that run 0.4.0.
