# deck-4: an old tab misses a newer port's draft

Status: open. No fix has been tried.

The tester of the app's newest fixes found it. The account and the proposal are theirs, and the cause is from reading the code.

It is [bridge-3](bug-bridge-3-saved-beside-a-stranded-draft.md) by another way in. The typing is delayed, and a new tab fetches it.

**Cause.** A page asks for the former ports once in its life.

**To try.** Ask again whenever its events reconnect.

**Script.** `known-bugs/run deck-4`
