# Salvage gave up sound photos, and freeing deleted what it had spelled out

Status: fixed.

Found by the tester of clients. With a report's first edit rotten, its sound photo was only "spelled out", by
name. The change had the photo's only key, and was deleted. Freeing the space then deleted the spelled-out
notes too.

- A change that attaches a file is now made again, in a document `salvaged-ID` if its own name is lost.
- If the device may not write, as after losing its keys, the change is kept in a row of its own, and every
  later salvage tries again. Freeing is refused meanwhile, since it would delete the chunks.
- Freeing keeps what was spelled out, and erasing counts it as unsaved.

Cost: nothing clears spelled-out edits, so a space that has some is never erased unasked.

Tests: `SalvageTest.aFileOutlivesItsDocumentsFirstEditAndWhatIsSpelledOutOutlivesFreeing` and
`aFileOutlivesTheDevicesKeys`.
