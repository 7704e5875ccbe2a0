# chart-12: a move by the manual lost a saved report, with no warning

- **Found by** a tester, with `chart-12-a-move-by-the-manual-loses-a-saved-report-unsaid.py`.
- **How it showed.** A tablet saved a report between `mirror found` and `org move`, and then broke. The new cluster never had the report, and the office was "up to date". Both hosts were honest, and the mirror had it.
- **Cause.** Founding copied once, and a mirror could not write.
- **Fix.** The mirror copies the former cluster up to its close, and [hands all over](../handing-over-the-tail.md). `mirror moved` says when the former host can go, and `org move` says to wait for that.
- **Tests.** `MoveTailTest`, in which work and power cuts fall between each two steps, and no tablet that has the work reaches the new cluster. `LeavingTest` runs the manual's commands.
- **The script** was given the manual's new last step: it waits for `mirror moved` before the office looks. Without that it races the hand-over.
- **Left.** In the seconds until the mirror has handed over, a device is "up to date" at the new cluster without that work. With no mirror, only devices bring it.
