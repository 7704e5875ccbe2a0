# warden-10: a link was spent after a move, and its tablet never joined

- **Found by** a tester, with `warden-10-links-die-with-a-move-and-stay-open.py`.
- **How it showed.** As [chart-8](chart-8.md). Where the old addresses led to the new cluster, the tablet was enrolled, and refused that answer for ever, since it named another cluster than its link.
- **Cause, fix and test.** Those of chart-8. Such a request is now answered as withdrawn, and enrols nobody.
- **Left,** by reading. A device that was enrolled just before the move, and had yet to fetch its answer, must be revoked and invited again.
