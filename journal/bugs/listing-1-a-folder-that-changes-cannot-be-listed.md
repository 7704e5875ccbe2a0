# listing-1: a folder that changes cannot be listed

**Found** by CI. `AppDemoTest` failed once: the demo's view of a server's disk logged a `NoSuchFileException` for an old options file of RocksDB.

**Cause.** `Disk.tree` used `Files.walk`, which fails if a file goes between reading its name and reading its attributes. That is no fault of the demo alone. A running node lists its erasures with the same call, beside `Disk.write`, which renames a partial file in that folder.

**Fix.** `Disk.tree` leaves out what has gone. The demo also opened its copy of a running store without asking whether the store had changed meanwhile; it now copies again if so.

**Test.** `DiskTest.aListingHasAllThatStaysWhileOtherFilesGo`. The demo's second copy has no test of its own.

**Cost.** None.
