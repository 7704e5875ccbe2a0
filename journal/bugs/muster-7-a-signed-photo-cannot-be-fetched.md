# muster-7: a signed photo could not be fetched once it was replaced

**Found** by the tester of people and sign-off. A member that keeps photos on demand was told to fetch it, and no command could.

**Cause.** Fetching took a name in the present version.

**Fix.** `doc signed` and `doc issue` take `--fetch`, through `Device.fetchSigned`, which the local API has too. It costs nothing otherwise.

**Test.** `StorageControlTest.aSignedPhotoIsFetchedThoughItWasReplaced`, which needs the fix to compile. The tester's script failed before.
