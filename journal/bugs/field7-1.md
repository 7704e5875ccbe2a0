# field7-1: starting a node deletes its machine's default route

Status: fixed.

**Found** by a tester, with `field7-1-a-nodes-start-deletes-its-machines-default-route.py`. Two network cards have default routes with one metric. After `deploy/tune-network` the first is gone, and no device reaches the node.

**Cause.** `ip route change` finds its target by prefix and metric, and not by gateway.

**Fix.** Routes that share a metric are left alone, and the script says so. Every other change is one call that replaces a route by itself, or fails whole. The manual now unpacks the release with `--no-same-owner`, since root runs this script from there.

**Test.** `TuneNetworkTest.routesThatShareAMetricStayAsTheyAre`.

**Cost.** Such machines keep the kernel's first window, so syncs by satellite take about a third longer there.
