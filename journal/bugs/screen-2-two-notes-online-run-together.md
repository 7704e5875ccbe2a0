# screen-2: Two notes typed online run together

**Found by** an outside tester of the app.

**How it showed.** Two notes typed into one empty field read "8 mm at frame 79 mm at frame 4", with no conflict.

The cause, fix, test and cost are those of [screen-1](screen-1-two-corrections-online-save-a-third.md).
