# api-8: queries and events starved beside a dozen writers

Status: fixed.

The tester of the local API found it: no answer in 60 s, beside 12,408 edits. An answer waits until the index is right, and indexing
let go of the lock after each step. With long documents a step takes one, and the writers spoiled twelve in the meantime.

A hold of the lock now goes on until less work is left than after the last one, up to a number of steps that doubles each time that
is not reached. So holds are as short as before unless writers outrun them, and then soon long enough to gain. Simply keeping the lock
to the end would have stopped typing for the whole first indexing of a large space.

The cost is that such writers now wait for the indexing that they cause, while someone asks. The API's calls also
[take turns](api-6-calls-at-once.md) now, which hides the bug there, so the test is of the library.

Test: `CatchingUpTest`, which has no threads. I saw it fail without the fix.
