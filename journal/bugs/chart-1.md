# chart-1: a move by the manual lost a saved photo

- **Found by** a tester, with `chart-1-a-move-by-the-manual-loses-a-saved-photo.py`.
- **How it showed.** A photo was saved between `mirror found` and `org move`, and then evicted from its tablet. The new cluster never had it.
- **Cause and fix.** Those of [chart-12](chart-12.md). The script admits the mirror to the new cluster at once, so a mirror also goes on with a move after that.
- **Test.** `MoveTailTest.workAndFaultsFallBetweenEachTwoSteps`, which admits it again after any step, or never.
- **Cost.** See [the hand-over](../handing-over-the-tail.md).
