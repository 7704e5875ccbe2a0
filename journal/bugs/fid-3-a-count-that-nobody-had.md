# fid-3: a conflict offered a count that nobody had

**Found** by the tester of the fix of stamp-1, which caused it. In a restored row a conflict offered 2, where the count was 502.

Cause, fix and tests are those of [fid-2](fid-2-a-wrong-count-in-a-restored-row.md).
