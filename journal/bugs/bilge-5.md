# bilge-5: a revoked tablet's saved report is held

Status: open. This is its tester's account; no fix has been tried.

- Steps: a tablet saves a report after the backups. The cluster is restored. The tablet is lost and revoked, and the admin syncs. A newer backup or disk is handed over.
- Got: "1 edit by tablet is held and not shown", as if a thief had written it. An admin can admit it.
- Promise: REV2, "All of its saved work stays, also after a restore".
- Cause: the admin's removal has fixed the cutoff, and `Cutoffs.added` dates whatever a voting replica gets as late. A store brings no receipts, so there is no Proof.
