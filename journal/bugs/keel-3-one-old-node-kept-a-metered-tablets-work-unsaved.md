# keel-3: one node of 0.2.0 kept a metered tablet's work unsaved after a restore

Status: fixed.

A tester found it, wrote the script, and named the cause. A cluster was restored to before a photo, and two of its three nodes were upgraded. A metered tablet had an edit that
built on the photo's bundle. With all three nodes running, its sync timed out with "a device that has it must sync". The tester saw that in 4 of 5 runs.

**Cause.** A regression of [logbook-2's fix](logbook-2-up-to-date-without-a-stopped-nodes-photo.md). A part is given up only if a quorum say that they have no copy, and nodes of
0.2.0 never say so. The device dropped replies to an offer after the first quorum. So it had just one witness whenever the old node was among the first two.

**Fix.** Late replies count as witnesses. If some replica, but no quorum, has no copy of a part that the device lacks too, the device waits for the other replies before it plans
what to send. It waits no longer than for receipts, and not for a node that has refused or is unreachable. It takes the same quorum as before to give a part up.

**Cost.** In that state, a replica that hangs delays each pass over the space by one wait for receipts: 0.6 s and some round trips at first, and more after failed rounds.
With two nodes on 0.2.0, or one on 0.2.0 and another down, there is still no quorum of witnesses, and the edit waits on the device.

**Test.** `DamageStoriesTest.aQuickNodeOfAnEarlierVersionDoesNotKeepWorkOnALostPhotoUnsaved`, which I saw fail without the fix.
