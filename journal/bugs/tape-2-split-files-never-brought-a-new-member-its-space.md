# Split files never brought a new member its space

Status: fixed.

Found by an outside tester of sync files. The split fell between a space's founding and the new grant. The reader passed over the first file's records, since nothing there said that it belonged, and the second's then lacked their past.

The writer now keeps a space's records in one file, and says so if they cannot fit. Cost: a set may have one more file.

Test: `SplitFilesTest.noSplitPartsItsGrantFromTheFounding`.
