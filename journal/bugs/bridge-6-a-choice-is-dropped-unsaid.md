# bridge-6: a choice made while the app was down was dropped without a word

Status: fixed.

The tester of the app and the device found it. A shipmate's other choice arrived before the app was back. The page's own was rightly refused, and it said "Saved".

[bridge-2](bridge-2-a-redo-is-dropped.md) has the cause, the fix and the tests.
