# keel-2: a courier cannot deliver after a rotation

Status: open. This is its tester's account; no fix has been tried.

**Steps.** `cluster rotate --node 0,1,2`. A courier has the `cluster.json` from before. All nodes serve at their old addresses.

**Got.** It fails after a minute: "its certificate is not the one in the cluster map; something else answers at that address". A tablet with the same old map syncs.

**Breaks** COU4, and at-sea.md: "It learns the current map from any node of it that still serves". This is not K53, which is about receipts from before a rotation.

**Cause.** `Delivery` dials only with its old pins. It has no `ClusterDiscovery`, and so no seeds either.
