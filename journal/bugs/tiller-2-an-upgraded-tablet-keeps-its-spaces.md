# tiller-2: a tablet that is lost just after its upgrade ignores `--erase`

Status: open. Only its message was mended.

**Found** by the tester of upgrades. In a cluster that was ever restored, a tablet that is revoked between its upgrade and its next sync keeps its spaces. It said that it had not synced since the restore, which was false.

**Cause.** 0.4.0 did not record the generation of its last complete sync. Its stored map cannot stand in, since a sync that fell short stores one too.
So two folders can be alike in this, though one has the last copy of saved work. Wiping on that guess would lose data, so the tablet keeps its spaces, and now says that it has no record of such a sync.
`--erase --force` with the recovery key wipes it.

**Script.** `known-bugs/run tiller-2`.
