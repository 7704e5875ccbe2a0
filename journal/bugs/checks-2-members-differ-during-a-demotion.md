# checks-2: two members showed different values for the same changes

Status: fixed, with a gap that was closed as [dates-7](dates-7-after-a-key-rotation-members-with-the-same.md). It came with the fix of [K24](k24-old-role-until-closed.md).

One run of `chaos --extras --faults 12` broke P3 while the checks were being made stricter, and its record was lost. I ran it in a loop; one run in the first twelve, with seed 12, showed it again.

**Cause.** A guest was demoted at 19.3 s, and made two edits at 20.8 s. Until an admin closes a demotion, members hold what the replicas date after it. One member had asked the replicas, and held the edits.
The other had the same items and no date, and showed them with no warning. What is held was thus no longer a function of the items alone. Revocations and suspensions also went by whether an edit had come before the news or after.

A first attempt added a warning, and an assumption to P3. That was no fix, and the assumption is gone.

| Option | Verdict |
| --- | --- |
| Stop dating | Argued only. It brings back K6, K24 and K52. |
| Hold all that the decider had not seen | Argued only. It hides saved work, and a revoker need not be in the space. |
| Any member records the replicas' answer, unsigned | Argued only. A hostile reader could hide a lost tablet's saved work. |
| The replicas sign a list of late items | Argued only. An edit that has not reached them would show on an informed member at sea. |
| The replicas sign what came in time, and a member records that | Built, as the Dating record |
| At sea, a member records what it knows to have come in time | Built, as the Witness record, which a Dating overrides |

**Fix.** `Holds` reads only records and the revocation list. What a device has been told, or has seen arrive, now decides only which record it makes.

I first meant every member to record a date, or its own word on hearing. In a large space that is a record from each member for each revocation. So one is made only when the records show something other than what the device
takes to be right. In the usual revocation nothing is late, and there is none.

**The same mistake elsewhere.** [K25's fix](k25-edits-before-the-kept-bundles-arrive.md) held a bundle by whether a shipmate had brought it. That is now in the records too. And a revoked device showed its own late edits, even with a shipmate's whole file.

**Cost.**
- Each replica reads the space's whole log once, when something is late or a member has witnessed. Not timed.
- At sea, a Witness holds work that a member had only from a shipmate, although it showed it before. It is reported as held, and comes back in port if it was saved.
- The first member to download a late edit shows it, with a warning, until the dating later in the same sync. A revoked device's used to be held at once. If that sync fails, the member witnesses.
- A Witness is its author's word. Until any member has been in port, a hostile one can make a thief's edit show, with a warning. It is the same record as an honest member's for saved work.
- Two new tags, so nodes must be upgraded first.

**Limits.** From reading; I have not shown these. Signatures are checked against the device's cluster, so one that has none pinned passes over every Dating. And a hostile host can make devices [disagree on whether a revocation is late](../../docs/internals/revocation-list.md#the-rules), and so on whether it holds anything.

**Tests.** `OpenCasePropertyTest`, `LateWorkStoriesTest.aShipmateAtSeaHolds…` and `soDoesOneThatBringsIt…`, each of which I saw fail without the fix. `TestimonyTest` tries forged records, and cannot run on the old code.
