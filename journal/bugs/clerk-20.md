# Importing thousands of photos took minutes

**Found** by a tester, with the script `clerk-20-importing-many-photos-takes-minutes.py`.

**How it showed.** By the tester's figures, 1,000 reports with six photos of 300 bytes each took 96 s of CPU.

**Cause.** The start of each upload, and each of the device's own items, scanned all open uploads, and an import has thousands open.

**Fix.** Abandoned uploads are sought only after one has ended, or at first. An item looks up its own parts.

**Test.** The script: 5 s of CPU for 1,500 photos, and 13 s for 6,000. No test in the repository times it; `AbandonedUploadTest` covers the clean-up.

**Cost.** None. Thousands of photos in one report still cost more than their share, since each change lists all its files.
