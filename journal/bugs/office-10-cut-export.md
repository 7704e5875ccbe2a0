# office-10: a stopped export, or a file of zeros, imported with exit 0

Status: fixed.

The tester of office work found it: 916 of 20,000 documents, "0 refused". The export's buffer was flushed between lines,
so what a stopped one left was well formed. And `trim()` took a line of zero bytes for a blank one.

## The fix

A line with a zero byte is bad. For the cut I weighed three marks, and built none of them:

| Mark | Why not |
| --- | --- |
| A first and a last line | Every program that reads `name` and `value` from each line would break, and so would an older import. |
| `"more": true` on all lines but the last | An export that was filtered with `grep` or `jq` would be refused as cut. |
| The same as trailing white space | That too, and a file typed by hand could have it by chance. |

Instead the export cannot be stopped at a line's end. `LineWriter` passes on only whole blocks of 4,096 bytes until it is
done, and no object or line ends where a block does. A signal, a full disk and a broken copy leave whole blocks, so the
last line is then bad, and the import says that the input may have been cut off.

An export that is stopped before its first block leaves nothing, so an empty input is refused too.

## What it cost

About one line in 2,000 has a space or two before its last brace. Which lines depends on their place, so compare two exports
through `jq -c`. An empty space is exported as one blank line. The empty file that an older release wrote for one now gets exit 1,
with nothing to lose.

A file that someone cuts at a line's end, as with `head`, is a good file of fewer documents. So is the stopped export of an
older release: its bytes do not tell.

Tests: `JsonLinesTest.noWholeBlocksOfAnExportPassForAllOfIt` and `zeroBytesAreNoBlankLine`. I saw both fail without the fix.

I also imported 53 variants of a small export, as editors and people save them. None was misread: each came back as it was
given, or was refused.
