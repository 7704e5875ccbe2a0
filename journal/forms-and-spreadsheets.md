# Forms, and CSV

## Problem

The app had one form, written in JavaScript, and took "banana" as a freeboard. A firm needs its own, checked in the same way in the app, the command and the library.

## Options

These were reasoned through; only the chosen ones were built.

| Question | Chosen | Passed over |
| --- | --- | --- |
| Where a form lives | A mark in a change of one nameless document for each space. It counts if it was made under an admin's grant, which is the rule of a [sign-off](sign-off.md). | An ordinary document: writers could edit it, two admins' versions would merge into a third, its keys would be sorted, and it would show among the reports. |
| What names a version | A digest of the schema | A number, which two admins at sea would both take. |
| The validator | `dev.harrel:json-schema`: 207 KB, with no dependencies, and it reads Gson's trees. | networknt's, which would bring Jackson onto every tablet. |
| Checking while typing | The page asks the device, after each pause. | A second validator in the page, which could disagree with the sign-off. |
| Conditional fields | Plain `if` and `then`. The page shows such a field when the device says that it is required. | A second language of conditions for the layout. |

## CSV

The roster's reader already found the header and the separator, so both now share it. Two choices lean to losing nothing: an empty cell clears nothing, and `1.234` in a file with
semicolons is refused, because it is a thousand in Germany and about one in Switzerland.
