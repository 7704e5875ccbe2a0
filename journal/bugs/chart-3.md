# chart-3: a revoked administrator wiped a tablet through the former host

- **Found by** a tester, with `chart-3-a-revoked-administrator-wipes-a-tablet-through-the-former-host.py`.
- **How it showed.** After a move, a stolen administrator's tablet was revoked at the new cluster. It then revoked a tablet at sea, with `--erase`, at the former host, which was honest and had the notice. That tablet was turned away before it could hear of the move, and erased its space.
- **Cause.** No node ever asked whether its own list said that the organization had left.
- **Fix.** Such a cluster is [closed](../closing-a-former-cluster.md). It takes only the recovery key's entries, and shows every device the notice and nothing else.
- **Tests.** `RelocationStoriesTest.aFormerHostThatHasTheNoticeSavesNothingAndTakesNoOrders` and `aTabletThatWasRevokedAtTheFormerHostHearsOfTheMoveThere`. In every simulated move, `Relocation.checkClosed` fails on a receipt or an answer after the close.
- **Cost.** A device that cannot reach the new cluster can no longer save at the former one.
- **A host that was never told** still takes the order. The new cluster's late mark now undoes it on a device that has just come from there, if the issuer was shut out after the notice (`aThiefsOrderAtAFormerHostThatWasNeverToldEndsAtTheNewOne`). What the device has erased by then, it fetches again.
