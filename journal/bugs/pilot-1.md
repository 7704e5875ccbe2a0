# pilot-1: `mirror moved` answered for an earlier move

- **Found by** a tester, with `pilot-1-mirror-moved-answers-for-an-earlier-move.py`.
- **How it showed.** The firm moved from A to B, the mirror stopped, and the firm moved back and then to B again. `mirror moved` said at once that A could go, though B lacked a report that A had saved meanwhile.
- **Cause.** The command read the mirror's stored status, and compared only the new cluster's key. The wrong answer came with [the hand-over](../handing-over-the-tail.md).
- **Fix.** It exits with 0 only once the running mirror has asked a node of the new cluster for its list, since the command began, and the move is still finished. Otherwise it says that it cannot tell.
  One node is enough: it answers only under the list's lease, so it has every acked notice. The mirror now keeps its links to the new cluster after a move.
- **Not chosen.** Asking only whether the mirror runs passes one that is paused or cut off. The command has no notice to compare numbers with, since `cluster.json` is the same for both moves.
- **Test.** `LeavingTest.aMirrorThatMayHaveMissedANoticeCannotTellThatTheFormerHostCanGo`, with a paused mirror and a killed one.
- **Cost.** A yes waits for the next comparison, which comes every 5 s. A mirror that runs and gets no answer takes 20 s to say so.
- **Left,** by reading. The mirror cannot know of a notice that no cluster within its reach has got. `org move` warns when the new cluster has not saved one.
  A replica says that it is closed, but not by which notice. One that missed both a move back and the next move away could still be opened by a device that has only the first.
