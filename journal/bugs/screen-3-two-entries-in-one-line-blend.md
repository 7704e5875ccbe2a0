# screen-3: Two entries in a one-line field blend

**Found by** an outside tester of the app.

**How it showed.** Oslo and Bergen, begun 0.3 s apart, were saved as "OsloBergen", with no conflict.

The cause, fix, test and cost are those of [screen-1](screen-1-two-corrections-online-save-a-third.md).
