# screen-4: Typing together offers half-typed states

**Found by** an outside tester of the app.

**How it showed.** Two sentences typed at once raised a card with options such as "S Bow pla".

The cause, fix, test and cost are those of [screen-1](screen-1-two-corrections-online-save-a-third.md).
