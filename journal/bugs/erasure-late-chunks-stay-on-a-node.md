# Chunks that came after their erasure stayed on a node

Status: narrowed. What is left is among [the copies that erasure cannot reach](../../docs/guides/erasure.md#what-erasure-cannot-reach).

**Found by** `chaos --extras --moves --nodes 5`, seed 492795633, at 31cecfc1: one node's files still had erased bytes. I first suspected that a purge had been skipped.
But a copy of that store still indexed two chunks, which no item needed and an erasure listed. The other two replicas had neither.

**Cause.** A node looks for an erased header's chunks when the erasure comes, and whenever that header comes. So chunks stay if a tablet sends them after the erasure, and its header does not follow to that node.
The run's logs do not show the upload, but a story of that order of events leaves the same state.

| Option | Verdict |
| --- | --- |
| Leave them to the scrub's 30 days, and excuse them in `chaos` | No. The node knows that they are erased. |
| Refuse them, or sweep them at once | No. Another item may need the same chunks, and its upload would never end. |
| **Queue them for the next sweep, and start none** | Built. The next erasure in the partition, or a restart, takes them. An upload that needs them is cut off only then. |

Chunks under an index part are not listed by themselves, so those of a large file waited for the scrub until [ledger-8](ledger-8-late-chunks-outlive-an-erasure.md). Their key is gone in either case.

**Test.** `ErasureStoriesTest.chunksThatComeAfterTheErasureWithoutTheirHeaderGoWithTheNextOne` found 14 chunks without the fix.
