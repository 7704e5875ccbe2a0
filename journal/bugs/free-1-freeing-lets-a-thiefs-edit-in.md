# free-1: freeing a space let a thief's edit in

Status: fixed.

A study of 0.3.0 found it on three real servers. An administrator revoked a tablet at sea, freed the space and followed it again. A shipmate then brought the thief's edit, and the administrator's removal kept it for good, with no warning.

**Cause.** The revoker remembered what had been saved in time as a position in its own log. Freeing renumbers the log, and the thief's edit took a place before that position. Each thing that renumbers a log listed by hand the rows to reset, and freeing's list lacked this one.

| Option | Verdict |
| --- | --- |
| Add the row to freeing's list | The study tried it, and it fixed the case. The next thing to renumber a log would have the same hole, and so would a store that 0.3.0 has already freed. |
| One schema that says which rows depend on the order | Argued only. Every caller must still remember to call it. |
| Store ids and no position | Argued only. The row would grow with the device's whole history. |
| Store the log's running hash with the position, and check it at each read | Built. Replicas' cursors already work so. |

**Fix.** `LateBundles` takes a position whose hash does not match for the start of the log, so nothing counts as dated by it. Rows of earlier releases have no hash, and are read likewise. The reset that salvage and log mending called is deleted.

**Cost.** One more read of the log's index for each look at a case that has undated items.

**Test.** `RevokerWithoutDocumentsStoriesTest.anEditThatTakesAFreedPlace…`, which I saw fail without the fix.
