# A list of all spaces erased the wrong document

Status: fixed.

**How it showed.** `query '*' ... | erasure confirm aurora --from - --yes` destroyed a document called `aurora`, left the one that matched, and exited with 0.

**Cause.** The reader took a line's first column for the name, and ignored the rest. In a list of all spaces that column is the space.

**Fix.** `DocumentList` checks every column: the space if and only if the command has `'*'`, the name, and then nothing or one JSON object. Names cannot hold a tab, so the count of columns is exact.
It also refuses the reverse mix-up, and the output of `--count-by` and `feed`.

**Later.** A list of one space did not say which that was, so [every line must now name its space](../erasure.md#four-unsafe-defaults).

**Tests.** `ErasureListTest` failed before.
