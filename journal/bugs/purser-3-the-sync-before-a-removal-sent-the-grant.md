# purser-3: The sync before a removal sends the grant

Status: [fixed](removals-at-the-wrong-moment.md), after a fix that failed.

**Found by** the tester of the fixes of rights, with the cause.

**How it shows.** A program adds the wrong device, removes it, and syncs. That device can read the whole space in between. The library of 0.4.0 did not allow that.
`withoutSync().remove`, or `space remove --offline`, avoids it.

**Cause.** The fix of [ledger-14](ledger-14-unsafe-defaults-in-the-local-api.md) syncs before a removal, and that sync uploads the grant. `space remove` has always done so.

**Tried.** While any grant waited to be sent, that sync only downloaded. This caused [four worse bugs](bursar-1-a-removal-after-a-download-only-sync.md), and was taken out.

| Not taken | Why |
| --- | --- |
| Sync again after the removal | A device that is online reads in between. |
| Skip the sync if the target's grant is unsent | The outbox knows only that a grant has no ack. It may have gone to a shipmate, into a file, or to a node whose ack was lost. The target may then have saved work, which the removal would hold in silence. |
| Note when a grant first leaves the device | Every way out would need a durable write first, and a restored folder would lack the note. Removing a colleague first would still send the grant. |
