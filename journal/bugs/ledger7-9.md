# ledger7-9: an erased report stayed on the mirror, and the plan said "nothing to erase"

- **Found by** a tester, with `ledger7-9-an-erased-report-stays-on-the-mirror.py`. It was [a stated limit](lanyard-3-a-mirror-outlives-an-erasure.md).
- **How it showed.** A restore took an edit and a photo from the cluster, and their author stayed at sea. Their document was erased. The mirror kept both, and nothing said so.
- **Cause.** An erasure lists what the admin's device has, and a store drops only what is listed.
- **Fix.** If a replica's log of a space is shorter than the mirror's, and the mirror has an unlisted edit or photo of an erased document there, it hands that space over, by the code of a move. The items are then held like any that an erasure had not seen. The plan lists them, and the follow-up destroys them everywhere. Outside a move, a node takes from a mirror only a space that has an erasure.
- **Options that lost.** Deleting by document: a bundle may hold other documents' changes, later bundles need it, and no store takes a redaction that the recovery key has not listed. A file that the mirror prints for `erasure confirm`: the plan would go on saying "nothing to erase" to anyone who did not know of it.
- **Test.** `MirrorStoriesTest.whatARestoreHidFromAnErasureIsHandedBackAndGoesWithTheFollowUp`.
- **The script** passes, since the plan now lists what the mirror has. It confirms no follow-up, so it does not show that the bytes go. A copy that does confirm it gets "nothing to erase" of the founded cluster.
- **Cost.** A mirror can now write to its own cluster, as a courier can. The host gets back ciphertext that it had lost, until the follow-up, and the rest of that space with it. Nodes of 0.6.0 refuse the offer. Each new erasure makes the mirror read that space's log once more, when a replica is shorter.
