# A saved revocation came back as late after a restore

Status: partly fixed. What is left takes the loss of every node's folder and of every administrator who knew.

**Found by** the tester of revocations and keys, whose observations these are. Version 0.2.0 has it too.

**How it showed.** An administrator revokes a tablet after the backups, and is lost with all nodes. After the restore the recovery key revokes that administrator. A tablet then brings the first revocation back,
the cluster marks it late, and the thief writes again. That tablet's list never again equalled the cluster's, so as an administrator it said "up to date" and removed nobody.

**Cause.** The cluster judges an entry as it arrives, and cannot tell one that comes back from a thief's new one. A device never took a late mark for an acked entry.

**Fix.**

- The device takes the mark, so that the lists agree, and keeps the entry in force for itself. It does so only if the list shows the issuer shut out, so that a host cannot have it pass on false marks at will.
- An administrator signs such a revocation again. The copy asks for no erasure: nobody would have obeyed the original's, and a host that passed off a thief's entry must gain none by it.
- A comparison asks once more after it has sent entries, so all this happens in one sync.
- A sync is not up to date while the lists differ and a removal or dating is due. No test shows this guard by itself, since I know of no honest way to get there any more.

Reading the replicas' code showed a trap: they refuse to date a device that they do not hold revoked, so a plain member would never have finished a sync. It does not ask about such a device.

**What remains.** If only plain members knew, the thief is served, without new keys, until an administrator follows the warning. The cluster cannot take a member's word, or any accomplice could put a thief's revocations in force.
The cure would be a receipt for each entry, signed by the nodes and kept with it. I did not build that. `known-bugs/run keys-1` shows it.

**Cost.** One small row for each such entry. A shipmate that first gets it from such a device gets it as late, as it would from the cluster. A revocation that the recovery key had annulled, unknown to everyone who is left, is signed again too.

**Test.** `RestoredRevocationsTest.aSavedRevocationIsInForceAgain…`. I saw it fail without the fix.

## Why receipts were not built

A later fixer worked out a small form of that cure. The revoker's removal would name the entry, members already prove such a removal by its receipts, and an administrator would sign the entry again on that proof.

But receipts are the host's word. In this bug's script, the recovery key has seen a whole list that shuts the issuer out, and then gets an entry of that issuer. That is the very case of [K9](k9-host-puts-a-thiefs-revocation-in-force.md), where the entry must stay late.
A host, or [whoever has two old backups](ledger-22-old-records-forge-dates.md), could sign the same receipts for a thief, and have an honest administrator revoke the fleet unasked.
So one of the two must stay, and this one withholds keys and asks a person.
