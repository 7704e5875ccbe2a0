# lanyard-4: a mirror went back, and founding called it current

Status: fixed.

One zeroed page in a stopped mirror's log cost every later batch. `mirror found` cut those off the only copy as it opened it, and printed the time in `status.json`.

**Cause.** The store cuts its log at the first gap, which suits a node with two peers. The mirror never asked what was lost. And a stop left up to 128 MiB of batches in the log alone, which may be weeks of a small fleet's work.

**Fix.** What a mirror says of itself comes from its rows, and only a running one, which can fetch them again, may drop any.

- Founding opens the store whole or refuses, having cut nothing. It prints the time that the copied rows bear.
- `mirror run` logs the loss as a node does. Its time goes back with its rows, so a founding after it tells the truth even if the host is gone. That needs no option to accept a loss.
- A stop flushes the index. The same page then costs only the bodies on it.

**Left.** After a crash, nothing reads the sound batches beyond a gap.

**Test.** `MirrorLogTest`.
