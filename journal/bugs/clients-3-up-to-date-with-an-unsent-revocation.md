# clients-3: a background sync said "up to date" while a revocation or removal was unsent

Status: fixed.

The tester of clients found it: revoke a tablet, poll the state until it is `UP_TO_DATE`, and close. The first poll said so, and the
stolen tablet stayed in.

The state counted only unsaved edits, and learned of anything else 10 ms later. It now asks whether anything at all is unsaved, the same
question as the device's status ([record-5](record-5-one-copy-called-saved.md)). That change had been made before the report came, so we
saw the script only pass.

`BackgroundSyncTest.aRemovalEndsUpToDateAtOnce` shows it.

A later check took the fix out of a scratch copy: with a state that asks only about edits, the test failed.
