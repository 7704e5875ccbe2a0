# The extra round for receipts could itself bring work without receipts

Status: fixed. The work was saved, but until its next sync the device could not prove when.

The fix for [the search](simulation-a-useless-node-ends-the-search.md) shifted seed 200000012 of `SimulationTest`, which then failed with "saved in time: tablet2 cannot prove Bundle". The two bugs have nothing else in common.

A move had just ended. The tablet compared trees with node 0, which nobody signs, and so added a round to ask for receipts. That round went to node 3, the newcomer, for which it had no cursor either, and a shipmate's
bundle arrived meanwhile. Node 3 signed for no listing, and a sync added one round at most, so it ended with no receipts for that bundle.

A sync now adds a round once for each replica of a space that it has read in this way, so it still ends. Only a sync that lacks receipts after its first extra round pays for another. The same replica can
still bring unsigned work twice, if more than a page arrives between two rounds. The device then asks at its next sync.
That cannot starve an ack. These are a reader's receipts, for work that is saved already. An ack rests on the receipts of the uploader's own `Put`, and `Pass` considers going back only once its outbox has nothing left to ack.

The seed failed before this change and is its only test.
