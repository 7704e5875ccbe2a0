# signal-4: the feed of all spaces kept a person's old name

**Found** by the tester of the local API. After a rename the feed listed nothing, so a reader kept the old name.

**Cause.** Names were added as a page was read, and were no input of the catalog. The same held for a space's name and a device's.

**Fix.** The catalog keeps each space's `ShownNames`. When one differs, it lists that author's documents again, or all of a renamed space's.
With the names in each document's digest, every new member would have meant reading the whole space.

**Test.** `FreshCopyTest`.

**Cost.** A rename reads the headers of each affected space's log. After the upgrade the feed of all spaces lists every document once, which also mends old names and blank rows.
