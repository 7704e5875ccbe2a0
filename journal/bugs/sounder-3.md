# sounder-3: `cluster replace` could not be run again after an accepted loss

Status: fixed for `replace`. Caused by the fix of salvor-1 to -4.

**Found** by a tester, with `sounder-3-a-replace-cannot-be-run-again-after-an-accepted-loss.py`. A `replace` times out, the loss of another node is accepted, and the same `replace` then says that two nodes would have one address.

**Cause.** The command knew its earlier run's node by the serial, which had to be the present generation's first. An accepted loss begins a generation.

**Fix.** A replacement is known by the departure that names it, whatever its serial. It costs nothing.

**Test.** `LostSafelyTest.aReplaceCanBeRunAgainAfterAnAcceptedLoss`, which failed with the same message.

**Left.** By the code, a plain `cluster add --host` is still refused in that case, and `cluster wait` finishes it. It leaves no departure, and without the serial it would report a node from before a restore as newly added.
