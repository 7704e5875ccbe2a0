# A newcomer could not sign a report with a photo

Status: fixed.

**Found** by a tester, with `gangway-1-a-newcomer-cannot-sign-a-report-with-a-photo.py`. She was told to fetch the photo, did so, and was told the same again.

**Cause.** The customer's copy needs the preview, and fetching an attachment brought only the original.

**Fix.** That of [gangway-2](gangway-2.md): a fetch brings both. The script holds with it, and I added no test of my own.

**Cost.** A newcomer must still fetch the original to get its preview, where a whole device can sign by previews alone.
