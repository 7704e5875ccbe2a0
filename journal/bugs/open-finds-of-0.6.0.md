# Open finds of 0.6.0

Testers who wrote none of the code found these. No fix has been tried, and the causes are from reading.

| Bug | Seen | Cause | What to try |
| --- | --- | --- | --- |
| rudder-4 | With the caret in half a date, the open report showed no arriving edit for 20 s. | The date will be an edit of the version before it, so the page holds that version without a limit. | Hold only the date's own field. |
