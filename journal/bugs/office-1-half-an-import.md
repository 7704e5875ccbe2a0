# A failed write left half an imported document

Status: fixed.

Found by the tester of the office's commands, and as [TABLETS-8](tablets-8-half-an-import.md) by the
tester of tablets. One write to `bodies.1` failed during `import --replace`. The command failed, yet 588 of
the document's 1,500 entries were stored, the old value was gone, and a rerun was refused as "differs".

`SqliteEngine` rolled back when it failed itself. `LargeBodyEngine` failed above it, so the pieces that had
gone down earlier stayed in the open transaction, and closing the device committed them.

[The rollback](api-1-a-transaction-could-not-abort.md) fixes it. One more gap was next to it:
`WholeDocument` reported any refusal of its first piece as "untouched", which the importer passes over. It
now does so only if no change was stored.

Test: the call "import" of `FailedCallTest`.
