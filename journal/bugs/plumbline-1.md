# plumbline-1: a node's former host says "up to date" without a saved edit

Status: fixed.

**Found** by a tester, with `plumbline-1-a-nodes-old-host-says-up-to-date-without-a-saved-edit.py`. A node moves to a new host, its neighbour in the zone is replaced, and it is started on the former host again. It votes within a second, from the old disk.

**Cause.** A notary that had left counted as having noted everything, and the neighbour counts twice. So the refusals of all four living notaries were overlooked.

**Fix.** A notary that has left is silent. See [only a fact ends a lineage](../only-facts-end-a-lineage.md).

**Test.** `TrustPropertyTest.aFormerHostShowsNothingThoughTheNeighbourThatWouldRefuseItHasLeft`. Notaries now also leave in its random runs, which did not find this by themselves in 90 seeds.

**Cost.** Of three notaries, one that has left and one that is down now stop the node, until the second is back.
