# bridge-10: a tab that had been out of sight said "Saved" of unsaved edits

Status: fixed.

The tester of the app and the device found it. A second tab edited the report offline, and the app was stopped. The first went on showing the old text as "Saved".

**Cause.** A hidden tab gives up its events, and kept its badges when it could not get them back.

**Fix.** "Saved" shows only while the page follows the device's events. That also covers a command that edits the report while the app is down.

**Cost.** No report says "Saved" while the app is down.

**Test.** The end of `AppDemoTest`. I saw it fail without the fix.
