# limits-2: a removed tablet erased the last copy of a shipmate's work

Status: fixed.

Found by the tester of limits and restores. After a restore, a tablet that was removed with `--erase` put back its own work, but not a shipmate's, and then erased the space.
[limits-1](limits-1-unread-spaces-were-not-healed.md) has the cause, the fix and the test. A sync that learns of the removal and is cut at that moment still erases unchecked.
