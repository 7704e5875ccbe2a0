# Freed rows were cut off the file without being overwritten

Status: fixed.

Found by the tester of tablets, who kept the bytes that truncating `store.db` gave back. All eight freed
bundles were in them.

`secure_delete` wrote its zeros to the log. The vacuum then shortened the store, and a checkpoint skips pages
past the new end, so the zeros never reached the file. Both engines now checkpoint before they vacuum.

Cost: one more checkpoint for each freeing or erasing.

Test: `SqliteShrinkTest.deletedRowsAreOverwrittenBeforeTheirPagesAreCutOff`.
