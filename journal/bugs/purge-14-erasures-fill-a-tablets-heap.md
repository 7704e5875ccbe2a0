# purge-14: erasures filled a tablet's heap

**Found** by the tester of erasure. With about 350,000 erased bundles, a tablet of 128 MB ran out of memory for good.

**Cause.** A space's access records stay in memory, and each erased item took several objects there.

**Fix.** `ErasedItems` keeps them encoded, and `Listings` finds them through a table of numbers. By their layout that is 85 to 93 bytes a bundle. That alone only put the crash off, and 20,000 erased photos of 1 MB still filled 40 MB.
So once a space has 100,000 items in memory, a top part counting twice, each further erasure is stored with rows of the index (`ListingRows`) and looked up there.
The rows go in the write that stores the erasure. Making them when a space is loaded was not chosen, since reading would then write, even on a full disk. An erasure without rows, as from 0.4.0, stays in memory.

**Then the documents.** Each erased document was several objects in four sets: its request, its erasure, all that are erased, and the request's answers. Now a record keeps its documents packed, and one table of numbers finds them.
For a million documents, each requested and erased, the used heap grew by 263 MB before and by 28 MB now. By the layout it should be about 40, so the measure is rough. Asking whether a document is erased then takes about 0.9 µs, and took 0.15.
Rows on disk were not chosen: every read of a document asks this, and the records would still be in memory.

**A wrong guess, and a fault of the JVM.** The first form lost every document once it had run for a while, and I searched its rehashing. With `-Xint` or `-XX:-DoEscapeAnalysis` it passed.
OpenJDK 17.0.15 miscompiles `Topic.fromBytes(Arrays.copyOfRange(…)).equals(…)`, a clone of a range that does not escape: 1.8 of 2 million such comparisons were wrong. A copy from offset 0, and a `Decoder`, gave none. The code now uses the latter.

**Still so.** The heap grows by some 40 bytes for each erased document, and by a record for each erasure. Freeing a space holds all of its records at once.

**Cost.** Beyond that limit, about 130 bytes of disk for each item and 200 for each top part, by their layout, and a search of the index for each item or part that arrives. Time was not measured.

**A second cause: time grew with the square of an erasure.** The tester's script took 19 minutes, and timed out once the rows were added. I suspected the rows. But stack samples pointed to `ErasedDocuments.unlisted`:
each record of 1,024 bundles names all of the erasure's documents, and had all of their bundles read, twice. A device now remembers how far each document is listed, for as long as that space's `ErasureIndex` lives.
That costs a map entry for each document that it has erased since it was opened. Naming fewer documents in each record was not chosen: it would not help one long document, nor records that 0.4.0 signed.
`ErasureGrowthTest` counts the reads to erase 8,192 bundles: 170,565 before, 55,722 now. Its first form compared them with a small erasure, which caches made too cheap.

**Tests.** `ListingsTest` loads 300,000 bundles in a heap of 56 MB, and a million documents beside them, which did not fit before. `TopicUnionTest` compares the packed sets with plain ones. `ManyErasuresTest` ran out of memory without the rows.
`ErasureStoriesTest.anErasureThatIsKeptInRowsDoesTheSameAndOutlastsFreeing`. All of that class also passed in one run with the limit at zero.
