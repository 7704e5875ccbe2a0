# transom-1: a death in mid-upgrade freezes the map

Status: closed. That release no longer [runs beside this one](../one-earlier-release.md).

**Found** by the tester of the upgrade's fixes, in 5 of 11 deaths. Of three nodes on 0.4.0, one is upgraded, and another dies. The status stays at "Voters ready: 0 of 2". If the upgraded node then reboots, every sync fails. Nothing is lost.

**Cause,** from reading. A leader on 0.4.0 names two voters with no electors, so the upgraded one's `successor` is neither sure nor met. `Voter.mayAnswer` and `mayBeUnmet` then have each wait for the other.

**Why the model missed it.** `Parliament`'s 0.4.0 still writes electors, and stays sure through `successor`. A fix should start there.
