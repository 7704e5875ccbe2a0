# pilot-2: a second move dropped the first host's tail

- **Found by** a tester, with `pilot-2-a-second-move-drops-the-first-hosts-tail.py`.
- **How it showed.** The firm moved from A to B during A's outage, and on to C. `mirror moved` exited with 0, and nothing ever copied a report that only A had.
- **Cause.** The mirror dropped an unfinished move for the latest notice, and copied only the cluster that this one left.
- **Fix.** A move copies every cluster that the organization has left, but for those that a finished move has covered. `mirror moved` names each that it waits for, by an address.
  A finished move stores a row for each, under the number of the last notice that led to that cluster, so a move back makes it count again.
- **Not chosen.** One stored number, below which all notices are done, misses a notice that comes late and ranks lower. With nothing stored, a host that was rightly shut down would hold up every later move.
- **Tests.** `MoveTailTest.aSecondMoveWaitsForTheFirstHostAndHandsOverItsTail`. `aHostThatWasHandedOverIsNotWaitedForAgain` guards the other side, and passed before too.
- **Cost.** If a former host was gone before its hand-over, or before this mirror was made, `mirror moved` never exits with 0 for any later move. The operator has to read that it waits for that host alone.
