# hull-7: revoking a demoted tablet gave its held edit effect

Status: fixed. It is what [seals-7](seals-7-giving-a-role-back-lets-its-held-edits.md) left.

A study of 0.3.0 showed it on real programs. A demoted writer's late edit was held. An administrator who had unfollowed the space revoked that tablet, and the edit then showed with no warning.

**Cause.** Without the documents, the removal names the replicas' heads as of the revocation. The edit came after the demotion but before the revocation, so it was among them. The removal also ended the demotion's case, which had held it.

| Option | Verdict |
| --- | --- |
| Record no removal while the device has another open case (the study's proposal) | Argued only. If no admin follows the space, the thief's late grants and removals would stand for ever. A revoker whom the thief has put out cannot follow it at all. |
| Name the heads of the earliest decision | Argued only. It holds saved work under a role that was given back in between. |
| Keep the demotion's case open under the removal | Argued only. It changes what stored removals mean. |
| Settle each such case first, by a removal with that case's own heads | Built. A bundle has effect only if every removal that ends its grant keeps it, so no new rule is needed. |

**Fix.** The sync that removes a revoked device asks the replicas about its demotions and suspensions again, in the same round. It records a removal for each one that holds more than the revocation does.

**Wrong guess.** I took this for a fault of admins without documents, and first fixed it only for them. My test of a thief who removes its demoter still failed. That removal fails, but puts the demoting grant in doubt, and so suspends the thief. A suspension used to replace the device's demotions as its only case, so the late edit came in on every device. A suspended device's demotions now stay open, and all admins settle cases in the same way.

**Tests.** The rest of `RevokerWithoutDocumentsStoriesTest`. I saw its four cases without documents fail before the fix.
