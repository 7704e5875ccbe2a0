# api-6: many large calls at once ran out of memory, and got no answer

Status: fixed.

The tester of the local API found it: of 24 readers of one past version in 128 MB, 17 or 18 got nothing, and sometimes the server's
own thread died while the process ran on. Each call had a thread, each could take a quarter of the heap, and nothing caught an `Error`.

- **Calls take turns** (`Load`): for each 256 MB of heap, one on a document, one on a history and one query. One line for all would
  have put typing behind a query that waits for an index. Attachments have a line of their own.
- **A slow caller holds no turn.** Its JSON is read before, and written after. Those bytes have budgets too.
- A call that has waited 30 s is told `busy`. The page then sends it again by itself.
- The JDK's server keeps, for each connection, a buffer of twice its longest write. Answers now go out in pieces of 16 KiB.
- The three kinds together can still be too much, with documents at their limit. A call that runs out of memory is then answered.
  If any other thread dies of an `Error`, `blindrelay app` exits with 1, so that it is never up and deaf.

The cost is that large reads no longer run side by side in a small heap. A reader of `/versions` that stalls keeps other reads of
histories waiting.

Tests: `SmallHeapTest.manyLargeCallsAtOnceAreEachAnswered` and `EveryCallTest.aLackOfMemoryIsAnsweredAndAChunkedBodyIsBounded`.
I saw both fail without the fix. The exit has no test.
