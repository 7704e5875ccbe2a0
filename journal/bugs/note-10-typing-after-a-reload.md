# note-10: typing just after a reload landed in the middle

Status: fixed.

**How it showed.** Type very fast, reload, and type at once. The form showed older text, and the new keys ended up before the last old ones.

**Cause.** There were two ways, which I found by reading.

1. A page that takes over a draft shows the draft's value. The device may have later keystrokes than the browser's storage got.
2. The page did not wait for drafts to be read before it opened the report. It could show the device's version, while a second editor was still sending the draft's keystrokes.

**Fix.** An editor that resumes a draft is locked until it has sent the draft and read the device's version. The page opens a report only after it has taken over the drafts that no other page owns.

Hiding the form until then would also have worked. But if the device refuses the draft, the user needs to see what it held. For the same reason a draft now lists the report's stored photos, which used to vanish meanwhile.

`ReloadTest` holds back the device's answers, so it does not depend on speed.
