# `people revoke` passed over a shut-out tablet

**Found** by a tester, with the script `warden-11-people-revoke-passes-over-a-shut-out-tablet.py`.

**How it showed.** "Revoked 0 devices", with exit 0. The tablet kept its copy, was in no list, and read on after its enroller was reinstated.

**Cause.** The directory dropped an entry whose enrolment was cut, and every caller took that for "no such device".

**Fix.** `Directory.shutOutEntries` reads them from the cut notes, so nothing more is stored. They are listed as shut out, a roster that drops one removes it, and `people revoke` revokes by id. They may be a thief's words, so no grant rests on them.

**Test.** `ShutOutDeviceTest`: all three cases failed without the fix.

**Cost.** A thief's enrolments show in `device list` until they are revoked. Devices have a field `shut_out`.
