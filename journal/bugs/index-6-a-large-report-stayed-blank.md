# index-6: the SQL example left a large report blank

**Found** by the tester of the clients and connectors. A run with a small heap wrote NULL and said "up to date". A larger heap did not fill the row.

**Cause.** The catalog, which a larger heap had built, did not know that the feed had given a document without its value. The example printed only the last page's warnings.

**Fix.** The catalog notes such a document, and lists it again under a larger heap. The example prints all warnings, names each row without a value, and is not "up to date" while there is one.

**Test.** `TinyHeapTest`.
