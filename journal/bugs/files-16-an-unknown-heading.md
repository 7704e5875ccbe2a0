# files-16: an unknown heading planned to remove everyone

**Found** by the tester of files, who also gave the cause. A roster headed `Devices` planned to remove every device.

**Cause.** Unknown columns were dropped in silence, and a roster states the whole position.

**Fix.** A roster of people that has an unknown column is refused if it lacks `device`, `space` or `role`. Any roster is refused for a near miss of a column that it lacks, such as `Fingerprints`. Plans name the columns that are passed over.

**Test.** `RosterTest.aColumnIsNotMissedForItsHeading`.
