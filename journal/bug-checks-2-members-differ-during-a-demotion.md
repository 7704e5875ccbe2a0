# checks-2: two members showed different values for the same changes

Status: partly fixed. It came with the fix of [K24](bug-k24-old-role-until-closed.md).

One run of `chaos --extras --faults 12` broke P3 while the checks were being made stricter, and its record was lost. I ran it in a loop; one run in the first twelve, with seed 12, showed it again.

**Cause.** A guest was demoted at 19.3 s, and made two edits at 20.8 s. Until an admin closes a demotion, members hold what the replicas date after it. One member had asked the replicas, and held the edits.
The other had the same items and no date, and showed them with no warning. What is held is thus no longer a function of the items alone.

**Done.** A member that shows such an edit without a date now warns of it, as it does for a suspension. The fault test's checker has always passed over reads that warn, and is unchanged. `promises.md` now names the assumption.

**Left.** The two still differ until both have synced, or the demotion is closed. Holding undated edits would only turn the difference round, for edits that prove early. The two ways to keep P3 whole are to stop dating
demotions, which brings back K24, or to make the date an item that travels with the edit. Neither has been tried. Revocations and suspensions are dated in the same way.

Tests: `LateWorkStoriesTest.aMemberThatCannotYetDateADemotedDevicesEditSaysSo` for the warning, and `known-bugs/run checks-2` for the rest.
