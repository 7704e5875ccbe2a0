# `form list` ran out of memory

**Found** by a tester, with the script `clerk-14-form-list-runs-out-of-memory.py`.

**How it showed.** With 24 versions of the example survey, in a heap of 128 MB.

**Cause.** It parsed every version, and made a tree of each, also for plain lines. An import of a sheet kept every version too.

**Fix.** The lines need only the versions' names, and `--json` reads each form as it prints it. An import keeps each version's key column, and the whole of only those that a row uses.

**Test.** `SmallHeapTest.twoYearsOfALongFormAreListed` failed without the fix.

**Cost.** `--json` reads the space's forms once for each version. `Forms.list()`, and `GET /forms` without `brief`, still hold them all.
