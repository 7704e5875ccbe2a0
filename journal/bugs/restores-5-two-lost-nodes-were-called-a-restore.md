# restores-5: two lost nodes were called a restore

**Found** as a lead in a review, and shown on real processes. Two of three nodes were declared lost after the third had restarted. Devices and `cluster status` then said "the cluster was restored".

**Cause.** Two lost replicas can take a revocation with them, so the cluster rightly waits for an administrator. Both messages named only the first known cause of that wait.

**Fix.** They name both. The remedy that they give works. `RestoredClusterTest` failed on the old words.

**Not changed.** The last node's `/readyz` gives 200. It speaks of that node alone, as the manual now says, and a balancer has to let the administrator in.
