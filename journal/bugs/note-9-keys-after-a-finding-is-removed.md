# note-9: keys went nowhere once a shipmate removed the finding

Status: fixed.

**How it showed.** One inspector adds a finding, and another types in it. The first undoes the adding. The second is told that
the finding was removed, and the next keys are dropped.

**Cause.** The page took the device's new version, which took away the field and the focus. Any removal did that, not only an undo.

| Option | Outcome |
| --- | --- |
| Rely on the new undo's refusal | Not enough. It refuses only once the typing has reached the other device. |
| Bring the row back at the next key | Not built. A key that was already on its way would settle a conflict unseen. |
| Keep the version on the screen until the focus leaves the row | Chosen. Keys are edits of the version that showed, so they go beside the removal, and its conflict offers them all. |

The cost is that other changes wait too, which the notice says. The report's status does not wait.

**Test.** `UndoPageTest.noKeyIsDroppedWhenAShipmateUndoesAddingTheFinding`.
