# gangway-3: a newcomer called saved photos unsaved

Status: fixed.

**Found** by a tester, with `gangway-3-a-newcomer-calls-saved-photos-unsaved.py`.

**Cause.** Headers do not come ahead of the log, and a document's status has no "unknown".

**Fix.** The document warns that this device cannot tell, until it has the headers. The status stays `text_saved`, on the safe side; a query's row has no warning of its own.

A load's open alarm had `on_device` for a downloaded photo beside "up to date". By reading, only its preview's header was unconfirmed, and its parts were not here. `on_device` now needs something unsaved that is here.

**Test.** `SavedByAnyRoadTest.aNewcomerSaysThatItCannotTellWhetherAPhotoIsSaved`.

**Cost.** None.
