# chandler-4: after a harmless `cluster lost` under 0.4.0, a tablet that was just upgraded ignores `--erase`

Status: open. The stored records allow no safe fix.

**Found** by the tester of the operator's tools. It widens `tiller-2` to clusters that were never restored.

**Cause.** A wipe needs proof that the loss was harmless, or that the tablet has completed a sync since. 0.4.0 recorded neither.

**Why it stays.** Take two histories. In one, node 3 dies and is declared lost. In the other, node 2 has just lost its disk too, a report was acked by those two alone, and the loss of node 3 is accepted.
Once node 2 is rebuilt, the charters are alike: 0.4.0's order did not carry `--accept-data-loss`. So counting the lost nodes of a partition proves nothing.
The tablet's stored map does not help, since a sync that falls short stores one too. Nor do its receipts, which say nothing of the shipmates' work that it holds.
In the second history the tablet has the last copy, so it keeps its spaces in both, and says why.

One complete sync after the upgrade ends the state. `--erase --force` with the recovery key wipes the tablet anyway.

**Script.** `known-bugs/run chandler-4`.
