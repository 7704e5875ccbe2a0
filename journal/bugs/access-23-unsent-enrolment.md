# access-23: `status` said that all was saved while an enrolment was unsent

Status: fixed.

The tester of access found it. A deputy enrolled a tablet, read "Everything on it is saved", and did not sync. When the deputy was
revoked, the new tablet was shut out.

Enrolments wait in rows of their own until a sync makes a record of them, and the status counted only the outbox. It now counts
them, and a background sync starts for them. A device that can no longer send them says so in a notice. They do not start a sync
there, since it would never end.

`SavedStoriesTest.anEnrolmentIsNotSavedUntilASync` fails at f9c3d0b0.
