# Thousands of concurrent authors

Figures are from `MergeBenchmark` on a shared 32-core AMD EPYC VM, unless said otherwise. Its "forks"
rows have each author make ten edits to one empty form offline, and then one author 2,000 more.

## Placing an insertion

The first version (1cacd7a) had an insertion name only its left neighbour. Each replica found the
right neighbour by skipping what the change had not seen, and then stepped back over later siblings.
We guessed that the scan would be short, since few people type at one spot at once. That was wrong:
everyone who fills in an empty list or text inserts at the same spot.

| Apply all, ms | 500 authors | 2,000 | 8,000 |
| --- | --: | --: | --: |
| Scan the concurrent insertions (6786919) | 55 | 1,182 | 58,946 |
| Name the Fugue parent and side, and bisect the siblings (f934643) | 25 | 205 | 3,415 |
| Also bisect a key's concurrent writes, and size their list once | 18 | 109 | 1,106 |

The first row ran with the default heap and the others with 4 GB touched in advance, which does not
explain a factor of 17. The side costs one bit in a reference. An author can now pick an odd parent,
but any parent gives one tree everywhere, so that harms only their own text.

What remains is still more than linear. In a profile of the 8,000-author case, about half the samples
were a write scanning its key's concurrent values, about 900 of them. We left that: the largest shared
space of the port workloads has roughly 900 followers.

## The ancestry test

| Option | Outcome |
| --- | --- |
| A version vector by author | Not built. One author's changes need not form a line: tablets get cloned. |
| Walk the graph for each change that switches branch | Linear memory, but each switch costs the whole history. |
| Split the graph into chains, and keep for each line an immutable trie of how far its past reaches on each | Logarithmic, and the tries share nearly everything in honest histories. |

The tries can be attacked. Make 20,000 roots, join the even ones and the odd ones into two tips, and
then merge those two tips 20,000 times: each merge builds a whole new trie. A one-off program built
that graph of 60,000 changes and asked one question for each merge:

| | Time | Heap afterwards |
| --- | --: | --: |
| Tries alone | 3.1 s | 3,027 MB |
| Tries within a budget, then a walk that looks up each edge's line | 51 s | 30 MB |
| The same, with the walk's edges resolved once | 5.6 s | 25 MB |

Removing the member would not help, because held changes stay in the graph. So we keep both: tries
until they pass a budget that is linear in the history, and the walk from then on. The two give the
same answers, so devices may switch at different moments.
