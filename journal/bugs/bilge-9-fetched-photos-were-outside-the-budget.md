# bilge-9: photos fetched in a freed space were outside the budget

**Found** by the tester of devices' storage. With a budget of 3 MB, five fetched photos took 10 MB and counted as none.

**Cause.** The budget knew a file only by its header, and a space that is not followed gets no headers.

**Fix.** `LooseFiles` gives a row to each downloaded file that no stored item names. It counts and is evicted like any other, until its header comes.

**Left.** A download that broke off counts only once the space is followed again. Freeing deletes it.

**Test.** `LooseFilesTest`.
