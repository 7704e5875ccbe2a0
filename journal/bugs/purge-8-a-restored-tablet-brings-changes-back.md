# purge-8: a restored tablet brings erased changes back

Status: open.

**Found** by the tester of erasure. A tablet restored from before its sync seals an erased change into a new bundle. Stores hold it until an admin confirms the follow-up, and a new member can inspect it meanwhile.

**Cause.** An erasure lists bundles, and a store takes a hash in place of a change only in a listed bundle.

| Option | Verdict, by reading |
| --- | --- |
| Redact the change in any bundle | It is the real fix. The proof would be the other, redacted bundle, which the new one does not need, so a store may not have it yet. Stores of 0.4.0 would refuse the result. |
| Have the tablet read before it seals | It fails at sea, where a meeting or a file seals. |
| Have `inspect` hide such changes | The bytes would still be there, for any member to decrypt. |
| Redact any bundle whose digest an erasure lists | It needs no other proof, but fits only if exactly the same changes are sealed again. A copy that was taken between two edits of the document has fewer. |
| Give the redacted bundle the ids that a listed digest was made from | It is what is left to try. Any store could check it alone, and one that has the listed bundle could make it. It needs a new kind of item, at which devices of 0.4.0 would stop, and a look at stored bundles whenever a listed one arrives later. |

**Tried.** A build in which the restored tablet syncs once without sealing. It learnt of the erasure, and its next sync still sealed and uploaded the erased change, since unsent work on an erased document is kept and held.
So reading first would also need a rule that deletes the unsealed changes which a redacted bundle names, and a delay of the seal in every copied folder. That touches unsent work, and still fails at sea. It was not landed.
