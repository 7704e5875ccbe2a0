# pages-2: a shipmate's going back garbled an edit that followed an undo

Status: fixed.

Found by the tester of the newest merge fixes. Going back made the undo's copy of a sentence void, though its author had edited it. [pages-1](pages-1-edit-of-a-restored-sentence.md) has the fix and the test.
