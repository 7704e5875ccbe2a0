# pilot-4: a second move tied with the first

- **Found by** a tester, with `pilot-4-a-second-move-ties-with-the-first.py`.
- **How it showed.** A was gone, and the administrator moved to B. A deputy who had missed that moved to an empty C. The notices had one number, so their ids decided. If C won, nobody closed B, and a tablet there went on saying "saved". If B won, the deputy went back there with no word of it.
- **Cause.** A signer owed the notice only to the cluster that it left. No notice left the loser's cluster.
- **Fix, of the first half.** A signer also owes it to the cluster that it chose, once the organization has left that one with no notice that leads away from it. Its syncs then close that cluster, and `status` says so until they have.
- **Not chosen.** Owing it after any later move would have every earlier signer dial a host that the later one has given up.
- **Test.** `LeftHostTest.ofTwoNoticesThatTieTheLosersClusterIsClosed`, which holds whichever wins.
- **Cost.** One row on the signer's device.
- **Still open.** The loser is told only that the organization has moved, and not that its own move was overruled. So the script still fails when B wins. No number can prevent the tie, since an empty cluster has no notices to show.
