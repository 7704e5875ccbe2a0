# office-13: `import`, `export` and `doc list` ran out of memory on many documents

Status: fixed.

The tester of office work found it, with 1,200,000 short names in 128 MB. All three kept every name in the heap.

- `export` and `doc list` now read the names from the index, 4,096 at a time. So does the new `Space.documents(reader)`.
- `documents()` and `deletedDocuments()` return a list, so they throw `TooLargeException` past a quarter of the heap.
- An import must find a repeated name anywhere in its input. Hashes in the heap would only have moved the limit, to about a
  million and a half by my estimate. The device's store was no place for them, since `--check` writes nothing. Past 8,192 names,
  `SeenNames` keeps salted hashes in a temporary file, which is unlinked at once.
- `doc list` called the lack of memory a bug, since the parser wraps an `Error` from a command's method. That is unwrapped.

A long import now needs a temporary folder with room, and a few small reads and writes for each line. The names of an export are
no longer those of one moment: a document that is made while it runs may be in it.

Tests: `TinyHeapTest.namesThatTogetherExceedTheHeapAreImportedAndExported`, which I saw fail without the fix. (My first version ran
the command in 32 MB, and failed for another reason: a passphrase cannot be unlocked in so little.) Also
`SeenNamesTest`, against a map; and `JsonLinesTest.aLongFileIsListedInOrderAndItsRepeatedNamesAreFound`.

I also ran the report's own size once, 1,200,000 documents in 128 MB, on a busy machine. The import took 335 s, `doc list` 222 s with
the first indexing, and the export 110 s. Each had every document.
