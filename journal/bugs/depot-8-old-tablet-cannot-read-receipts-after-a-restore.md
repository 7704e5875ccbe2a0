# depot-8: a tablet of 0.2.0 cannot read a courier's receipts after a restore

Status: fixed.

**Found by** the tester of the operator's tools, whose observations these are. It was a regression: generations brought it.

**How it showed.** After the whole cluster was restored, `file read` on a tablet of 0.2.0 called its receipts foreign or altered.

**Cause.** The courier wrote the map with its generation, which 0.2.0 cannot decode. Nodes already left that out for older devices.

**Fix.** A file of receipts never names the generation. No device keeps that map, and counting receipts does not use the generation, so it costs nothing.

**Test.** `SyncFilesTest.receiptsNameNoGenerationWhichDevicesBefore03CouldNotRead`. I saw it fail without the fix.
