# porthole-1

Status: open. `known-bugs/run porthole-1` shows it.

**Found** by the tester of the app's fixes. If the app stops while a date is half typed, a shipmate's sign-off can show and print over older text.

**Cause.** The fix of wharf-4: `editor.js` clears `#withheld` on `unreachable`. Keeping it there was written, but not verified.
