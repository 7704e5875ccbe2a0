# refusal-1: a sync whose new space was refused ran until its timeout

Status: fixed.

**Found** from a lead: an administrator with 0.5.0 waited 120 s beside nodes of 0.4.0. On real nodes that took a new space. The sync ran out of time, said that the cluster "denies this device's grant",
and did not pass on the nodes' "upgrade it".

**Cause.** The nodes refuse the space's first record for good, and so turn its founder away from reading it. Refused work was reported only once every space had been read. Any final refusal of a device's own grant does the same.

**Fix.** A pass that has done everything but read such spaces fails with the refusals. That sync could not have succeeded anyway, so this only ends it sooner. On the real nodes it took 1.1 s.

**Test.** `GrantStoriesTest.aSyncWhoseNewSpaceIsRefusedGetsAllElseAndEndsWithTheReason` ran out of time before.

**Cost.** None.
