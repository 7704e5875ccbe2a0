# edits-7: a third tablet's erasure dismissed a blend's conflict

Status: fixed.

**Found by** the tester of edits, in 4 of 700 random documents by its count. Ada makes 25 into 9, Bo into 14, and Cy, who has seen neither, erases the 25. All read `149`, with no conflict.

**Cause.** The search for a clash stopped at any edit that erased another's character, whatever its author had seen.

**Fix.** Such an edit settles only the clashes whose sides it saw, and the search stops only once one has seen all the rest.

**Test.** `CrossedWorkTest.anErasureSettlesNoClashThatItsAuthorHadNotSeen`, seen to fail first.
