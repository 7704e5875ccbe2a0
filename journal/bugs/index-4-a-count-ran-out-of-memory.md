# index-4: a count ran out of memory

**Found** by the tester of the clients and connectors, with 140,000 long values and a heap of 128 MB.

**Cause.** The groups were gathered without a limit.

**Fix.** Groups that would take over an eighth of the heap are refused with `TooLargeException`.

**Test.** `TinyHeapTest`.
