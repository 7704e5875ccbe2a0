# print-1: a printed report lacked its findings

Status: fixed.

**How it showed.** A study of 0.3.0 printed a report with 40 lines of notes and 25 findings. It got one page, marked Saved, with 31 lines and no rating or finding.

**Cause.** The page is as high as the window and the report scrolls inside it. There was no style sheet for paper.

**Options.**

- Only undo the scrolling in a style sheet. A one-line control still cuts off a long title or location, and the chosen rating is white on a background that browsers leave out.
- Build a second layout from the report's value. Each new field, notice or kind of conflict would have to be added twice, and one that was forgotten would silently be missing again.
- **Chosen:** just before printing, copy the report's elements and replace each control by its text. Whatever the screen shows is then on paper: the badge, warnings, conflicts and unknown fields.

Photos load only when they are scrolled to, and a page cannot delay the browser's own print command. So the *Print* button loads them first. With Ctrl-P, one that was never on the screen prints as its name.

My first style sheet hid every button, and a photo's tile is one. The test with a photo caught that. `PrintTest` prints 70 lines and 25 findings in Chromium, and I looked at all seven pages. No other browser was tried.
