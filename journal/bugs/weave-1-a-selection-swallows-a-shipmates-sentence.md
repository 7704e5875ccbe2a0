# weave-1: A selection swallows a shipmate's sentence

**Found by** an outside tester of the app.

**How it showed.** A sentence that arrived just before a selection was erased by the next key. The page no longer does that, but the local API's `selection` still grows over such text.

The first draft of the fix missed a sentence that arrived whole. The page now also holds the field if the selection would grow.

Otherwise the cause, fix, test and cost are those of [screen-1](screen-1-two-corrections-online-save-a-third.md).
