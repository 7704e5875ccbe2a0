# convoy-1: a crew's courier called a removed tablet's work saved

Status: fixed.

**Found** by a tester, with `convoy-1-a-crews-courier-calls-a-removed-tablets-work-saved.py`. A shipmate wrote the crew's file. Its receipts made a removed, demoted or revoked author call its held report saved, for the rest of the voyage.

**Cause.** A receipt named only the end of its *uploader's* role.

**Fix.** Its signed context now lists the lapsed grants under which its items were made, and it already listed the revoked writers. `UnheardDecisions` passes over just those items, on every road. So a shipmate in good standing no longer loses its receipts for being in a removed tablet's file. See [one answer to "is it saved?"](../one-answer-to-saved.md).

**Test.** `CrewsCourierTest.aShipmatesFileSavesOnlyTheWorkThatIsNotHeld`.

**Cost.** Three bytes in a receipt, and 32 for a lapsed grant. Nodes of 0.6.0 list none, so by courier a removal or demotion shows only once the nodes are upgraded. For tablets of 0.6.0 a node names the author's removal in the old field, which voids the whole receipt there.
