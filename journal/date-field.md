# The date is a text field

## The problem

The app used the browser's `<input type="date">`. That control reports a date after each digit, and turns what is no date into one: month 00 becomes January, and 13 December.
It tells a script neither which part has the caret nor what was typed. So `date.js` counted digits, noted zeros, and guessed whether a 01 was the user's.
Each guess mended one bug and made the next: [porthole-6](bugs/porthole-6-a-zero-was-stored-as-january.md) stored a date that nobody typed, and its fix [refused real ones](bugs/taffrail-2-and-3-real-dates-are-refused.md).

## Options

| Option | Verdict |
| --- | --- |
| More rules over the browser's control | Not tried. The facts that they need are not given to the page. |
| Three fields, for day, month and year | Not tried. It is three entries to keep beside a shipmate's edit, and too wide for a table. |
| A text in the user's own order, such as 03/05/2027 | Not tried. A crew of several nations would read it two ways. |
| **A text as `2027-03-05`, beside a calendar** | Chosen. It shows just what is stored. Eight digits with no dash count too, since a keypad may have none. A habit such as 03052027 is refused, for its month of 20. |

## What went wrong

- I meant to store a date the moment that it is whole. But 2027-01-067 passes over 2027-01-06, which would be stored and then left there. It is stored on leaving, on Enter or after a pause.
- The calendar was first a button that called `showPicker()`. A page in another origin's frame may not do that, by the HTML standard, and the demo frames the app. The browser's own input now lies unseen over the icon, with its parts hidden.
- My first random test compared the stored date with what the field showed, and so passed on the old control, whose fault is that it shows what it made up. The test now works out the text from the keys by itself.
- Sixty refusals in a row piled up in one banner until it covered the form. A remark that is already there is no longer added.

The guard is `DateFieldTest.afterRandomKeysTheStoredDateIsTheTypedOneOrTheOldOne`.
