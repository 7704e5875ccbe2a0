# The app's demo sometimes left its folder behind

Status: fixed.

**Found by** a run of `AppDemoTest`, which failed once at its last check and passed the next time.

**Cause.** The demo's page polls the view of the host. A poll between the clean-up and the process's exit found the
store's files changed, to none. It opened a store in an empty copy, which made the deleted folders again.

**Fix.** With no files, the view keeps what it had.

**Test.** `LiveHostViewTest`.
