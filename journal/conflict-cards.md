# Where conflict cards go

A card that arrived pushed the form down, so a tap meant for one rating could land on another item's. The browser's own scroll
anchoring does nothing at the top of a page, or in a report that fits the screen.

| Option | Outcome |
| --- | --- |
| A panel at the bottom of the screen | Not built. It would appear under the finger, and the tap would then settle a conflict. |
| Cards only in the toolbar's sheet | Not built. A report would open without showing them, and every choice would take two taps. |
| Cards above the title, with the page scrolled by their height | Chosen. A short page is given the room to scroll. |

A report opens with its cards in view. One that arrives later lies above the screen's edge, and the toolbar and the marked field
tell of it.

Tapping the rating that already showed did nothing, because a checked radio button reports no change. The page now listens for the
click, and writes if the value differs or is disputed. `ConflictsPageTest` checks both on a short screen and a tall one.
