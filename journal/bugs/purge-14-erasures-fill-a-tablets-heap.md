# purge-14: erasures filled a tablet's heap

**Found** by the tester of erasure. With about 350,000 erased bundles, a tablet of 128 MB ran out of memory for good.

**Cause.** A space's access records stay in memory, and each erased item took several objects there.

**Fix, in part.** `ErasedItems` keeps them encoded, and `Listings` finds them through a table of numbers. By their layout that is 85 to 93 bytes a bundle.

**Still open.** The heap still grows with what is erased, so about a million bundles in one space should fill 128 MB. That needs the listings in rows of the store, which the module of access records does not know.

**Test.** `ListingsTest` loads 300,000 in a heap of 56 MB.
