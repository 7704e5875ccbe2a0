# upgrade-2: `may-stop` counted a node that cannot save upgraded devices' work

Status: fixed.

**Found** by the tester of the operator's tools, as a lead. With one node of three left on 0.4.0, `may-stop` approved an upgraded one. An upgraded tablet could then not save, and the status had shown nothing amiss.

**Cause.** The old node votes, but refuses items in the new format.

**Fix.** A partition that has a quorum of upgraded nodes must keep one. Stopping an old node never breaks that, so an upgrade can always go on. The status names the nodes that are left.

**Tests.** `ClusterStatusTest.onlyTheLastNodeOfAnEarlierReleaseMayStop` failed without the fix. `anyNodeMayStopWhileTooFewAreUpgradedToFormAQuorum` guards the other side.

**Cost.** It refuses even if no device is upgraded yet, since nodes cannot know that.
