# keel-5: a courier gives up before it tries the node in reach

Status: open. This is its tester's account; no fix has been tried.

**Steps.** Six sound nodes. From the courier only one is in reach, and calls to the rest get no answer.

**Got.** About half of twelve deliveries run out of time. A tablet syncs from there. Running it again draws another first node.

**Breaks** SAV21.

**Cause.** `Delivery.run` tries one node at a time, for 6, 12, 24 and 48 s, within a minute. So it reaches four at most, of twelve too. Four silent nodes in a row, such as one zone, should do the same.
