# seals-7: giving a role back let its held edits in

Status: fixed.

A tester of the dates that travel found it. A demoted writer's late edit was held, and the administrator, who had never seen it, made him a writer again. The edit then overwrote the report, with no warning.

**Cause.** `Rights.openDemotions` dropped a demotion that a later grant had raised, so nothing ended the first grant.

| Option | Verdict |
| --- | --- |
| Keep it open only if a Dating exists | Argued only. The outcome would depend on who had synced, and a reader could get a Dating months later, to hide work. |
| Keep every such demotion open | Argued only. At the upgrade it would hold work that 0.2.0 had shown for months. |
| Keep it open if a note says so | Built. An admin records the note before it changes the role again. |

**Fix.** The case stays open for what was done under the grants that do not follow the demotion, and is closed as usual. Leaving out the new grant was a mistake (wards-1), as was closing one device at a time (wards-3). The closing names only bundles under those grants,
since naming a later one would keep the held ones before it. For the same reason it goes before any other removal of the device.

**The same mistake elsewhere.** Lowering a role twice dropped the first demotion too, and with it the date of an admin's late grants.

**Cost.** A demotion that is taken back at once now holds the device's unsent work, as it would have after a sync. It also takes a note, a closing and a new key.

**Left.** From reading: an admin who lacks the space's documents, and revokes the device before any closing, names the replicas' heads, and so keeps the late edit. That became [hull-7](hull-7-revoking-lets-a-held-edit-in.md), and is fixed.

**Tests.** `DisputedGrantStoriesTest.givingARoleBack…` and `aDemotedAdminsLateGrant…`, all six cases of which I saw fail without the fix. `OpenCasePropertyTest` now gives the role back at some step,
and `RemovalTest.aReversedDemotion…` covers what earlier releases stored.
