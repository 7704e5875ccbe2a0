# text-2: editing a text by many authors takes minutes

Status: open. [The reading of disputed text](../shown-text.md) caused it. No release has it.

**Found** by text-1's script, in which 20 authors make 3,000 insertions in one text and sync in turn. It was still editing after 510 s of CPU.

**Cause,** from two stack samples. An edit reviews a text whose last splices were made apart. `ShownSides.verdict` calls itself through `Passage.hasChanged` and `asRead`, and each level searches the history of a passage's runs. How that grows was not measured. The timings of that change had three authors.

**The script** only compared first reads, and so ran into its limit, which counts as "could not tell". It now also shows the bug if the text's edits take four times as long as the list's. Its workload and its bound on reads are the same. No second reader has checked that change.

No fix has been tried.
