# wards-2: revoking the founder at sea holds other writers' saved work

Status: fixed in 0.4.0, by [receipts](../receipts-as-proof.md). It was a cost of the fix of [seals-4](seals-4-a-revoked-admins-late-grant-makes-an-edit.md), and needs no thief.

The tester of that fix found this, and its cause. A crew has its grants by file, and a courier has saved Carl's report. The deputy revokes the founder at sea, and its file brings the mate one older edit of the founder's.
Both then hold Carl's report, and say so. Nothing is lost: it comes back on meeting Carl, or once the replicas have dated the founder's records.

**Cause.** Any new item of the founder's makes the mate give a Witness. That names no grant which came only by file, and so the grants after the mate's own are discounted.

For 0.3.0 these options were only argued.

| Option | Verdict |
| --- | --- |
| A Witness names the grants that were here before the revocation was (the tester's proposal) | A thief's grant that outran the news would give its edits effect at sea. |
| Only the revoker's Witness does | The same, for a grant that reached the revoker first. |
| Accept the devices that the revocation keeps in good standing | It names devices and not roles, so a reader whom the thief made a writer would pass. That is seals-4 again. |
| Files carry the replicas' proof that a grant was saved | It gives a thief nothing, but changes a format, and helps only if someone on the way had that proof. |

The mate has the same records whether the founder gave Carl's grant in time or a thief gave it late, so no rule over those records tells the two apart.

**Fix.** The last option. Whoever was told "saved" has the proof: the courier's receipts for Carl's report also cover the grant that it needs. They go with the report in his file, and the mate publishes them when a Witness puts that grant in doubt.

**Test.** `DisputedGrantStoriesTest.itAlsoShowsToMembersWhoHadTheGrantOnlyFromAShipmate`.
