# What was internal goes out only once it was emptied

## The problem

A report can be moved to a form that makes an internal field public. The first rule refused a value that equalled the internal one. A tester showed that it erred both ways: one more sentence let a note out, and a choice that was made again could never be signed.

## The rule

A place that was internal goes out only if it was once empty, with no conflict, and every later write there had seen both that and the move. `Emptying` follows this through the history. Undoing the emptying ends it.

| Option | Outcome |
| --- | --- |
| Compare in parts, such as sentences | On paper. One changed letter defeats it, and it does nothing for a choice. |
| Ask of each character whether its author had seen the move | On paper. A program that appends by setting the whole text makes every character new. |
| Never let such a place out | On paper. If the new form requires it, there is no way out. |
| **Ask whether it was emptied** | Chosen. It is the same for texts, lists, columns and rows' ids, and the refusal can say what to do. |

A number, date, time, tick, choice or id has no parts, so giving it another value counts as emptying it.

A test of 40 random histories asserts both halves: no internal word goes out, and doing what the refusal asks always lifts it.

## Wrong guesses

- The first try took the internal values from the merge of all who had not seen the move. The random test failed at seed 22: an inspector at sea emptied the note, so that merge had nothing, while the office added to it and so kept it. Now every write is followed.
- It knew an undo by `UndoMark`, which only old releases write.
- Read in the code, and there since the first rule: when two people made the same move apart, each move hid the old form from the other.

## What it does not stop

Someone who empties a field and then writes the same words, by hand or by going back to an earlier version, is taken to mean them. An export and import starts a new history. A former form that is not on the device says nothing.
