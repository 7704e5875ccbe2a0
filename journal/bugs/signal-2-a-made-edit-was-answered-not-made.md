# signal-2: a going back that was made was answered "not made"

**Found** by the tester of the local API. An edit in the target version became held between two tries of one `back_to`.

**Cause.** Tries were compared by their operations, and those of a going back depend on what is held.

**Fix.** Its mark also names the target, and a retry is known by that before anything is worked out.
The same wrong answer came for any edit once a restore had dropped the note of what its `seen` meant. That is now looked up by its id.

**Test.** `LateRetryTest`.

**Cost.** A going back with an id reads the history once more.
