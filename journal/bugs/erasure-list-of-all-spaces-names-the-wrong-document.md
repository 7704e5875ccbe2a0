# A list of all spaces erased the wrong document

Status: fixed.

**How it showed.** `query '*' ... | erasure confirm aurora --from - --yes` destroyed a document called `aurora`, left the one that matched, and exited with 0.

**Cause.** The reader took a line's first column for the name, and ignored the rest. In a list of all spaces that column is the space.

**Fix.** `DocumentList` checks every column: the space if and only if the command has `'*'`, the name, and then nothing or one JSON object. Names cannot hold a tab, so the count of columns is exact.
It also refuses the reverse mix-up, and the output of `--count-by` and `feed`.

**Left.** A list of bare names does not say which space it came from, nor does a query of one space. `erasure plan` shows what such a list would destroy.

**Tests.** `ErasureListTest` failed before.
