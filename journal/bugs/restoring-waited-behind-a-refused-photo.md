# Restoring a report waited behind a photo that needed it

Status: fixed.

`UnsentWorkTest.aPhotoForAReportThatAShipmateDeletedWaitsForItsRestoring` failed once in CI, and passed alone. I found this race by reading the page's code.

The page can show a report as deleted before the device has refused a waiting photo. "Restore report" was then queued behind that photo, whose refusal stopped the queue until a second press. It now goes before waiting photos, and a refusal that it has overtaken does not count. That costs nothing.

Test: `UnsentWorkTest.restoringOvertakesAPhotoThatHasYetToBeRefused`, which holds the photo back.
