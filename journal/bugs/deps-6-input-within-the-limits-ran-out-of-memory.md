# deps-6: input within the limits ran out of memory

**Found** by the tester of the dependencies, with 128 MB: a CSV header of four million commas, and a form of 40,000 empty rules.

**Cause.** Only bytes were limited. The CSV parser gathers a whole row, and the validator takes kilobytes for each subschema.

**Fix.** A row's cells are counted before it is parsed, and the file is no longer split into all its lines. A new form whose rules would take over a quarter of the heap is refused.
A fixed limit of 4,096 subschemas came first, and failed: 4,000 of them at a depth of 50 still filled the heap. So the estimate counts the length of each one's pointer.

**Tests.** `MisreadSheetsTest` and `TinyHeapTest`.

**Cost.** A row may have 16,384 cells. Publishing a form of more than about 2,000 fields needs over 128 MB. Published forms are read as before.
