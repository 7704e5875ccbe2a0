# locks-4: freeing one space deleted another's bundles

Status: fixed.

**Found by** the tester of the device's newest fixes, who also gave the cause. One flipped bit gave a bundle's key the number of the next space. Freeing that space then deleted all later bundles of the first, two unsent reports among them.

**Cause.** The misled scan began at the rotten key, and the sweep deleted every key that it gave.

**Fix.** Such a scan now stops, as in [locks-2](locks-2-a-rotten-mirror-hung-reads.md). That alone would still delete the rotten row, which a salvage can bring back.
So the sweep first checks every key, as in [locks-5](locks-5-tidying-destroyed-hidden-photos.md), which has the cost.

**Measured cost**, by the tester who found [bilge-3](bilge-3-salvage-deleted-an-intact-row.md); the figures are theirs. Freeing a space of one document beside 100,000 bundles (99 MB) reads 303 MB,
against 6 MB on eb9187f8, before these checks. A change of passphrase there reads 2.1 GB.

**Test.** `MisledSearchTest.inEitherCopyOfTheKeyOfABody` erases the spaces on both sides of the one with unsent work. I saw it fail without the fix.
