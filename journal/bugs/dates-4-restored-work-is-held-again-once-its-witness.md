# dates-4: restored work was held again once its witness was demoted

Status: fixed. It was a gap in the fix of [thieves-4](thieves-4-restore-holds-a-revoked-tablets-work.md).

Two testers of the dates that travel each found it, and one calls it seals-5. A writer spoke for a report that a restore had lost. An admin then made that writer a reader, and the report was held for good. A removal or a revocation did the same.

**Cause.** A word for lost work counts only while its author can write.

| Option | Verdict |
| --- | --- |
| Count a word that was given before the grant ended, as the testers proposed | Argued only. Only admins' records are ordered, so the items do not show that. Any former writer could give effect to a thief's edits. |
| Have the removal name the word among its kept bundles | Argued only. A device with the word and no bundle would take the removal for traced, and hold saved work. |
| Another writer repeats the word, if the replicas had it first | Built, in `LapsedWords` |

**Fix.** At its sync, any writer has the replicas date a lapsed word against each decision that took its author's role. It repeats one that came before them all. An admin thus does so in the sync that settles the case, and admits the work if its removal has left it out.

**Cost.** Between the lapse and that sync the work is held, and reported so. In a restored cluster, a hostile writer's word now outlasts its role, as its saved edits do. That goes for a word that reaches the cluster between a removal at sea and the removal's upload, too.

**Tests.** `WordForLostWorkStoriesTest.aWordOutlastsItsAuthorsRole`, whose three cases I saw fail without the fix. `oneThatIsGivenAfterwardsKeepsNothing` fails if the dates are ignored.

**Since 0.4.0,** [receipts](../receipts-as-proof.md) replace the word, and outlast the role of whoever showed them. `LapsedWords` is deleted, and the first test is `receiptsOutlastTheRoleOfWhoeverShowedThem`.
