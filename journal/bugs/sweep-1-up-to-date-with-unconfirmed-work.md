# sweep-1: a removed device was up to date with work that it had not confirmed

Status: fixed.

Found by the simulation, at seeds 1270, 1412 and 2122 of 30851f05, in a sweep of 2,500. I traced the first.

A device was removed and then granted again, and the notice was saved before its grant. With that notice it asked about the space, and was turned away. So the space counted neither as read
nor as left, and nothing confirmed an item that it had from one replica alone. It was "up to date" while its status said that a change was not saved. No answer was unsafe.

**Fix.** A space that rightly turns the device away counts as left for that round.

Test: `SavedStoriesTest.aRemovedDeviceConfirmsWhatItHoldsThoughANoticeNamesAGrantThatNeverCame`, which I saw fail first.
