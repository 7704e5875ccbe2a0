# Background sync said "up to date" without saying as of when

Status: fixed.

[A reader noted](../second-reading-of-changed-checks.md) that the phase `UP_TO_DATE` outlasts renewals, which take no lease. The time beside it was right: `upToDateAsOf` moves only with a leased read,
which `BackgroundStoriesTest` and the check `BACKGROUND` hold it to, and the local API passes it on. But `SyncState.summary()` said just "Up to date.", and the app showed the time only in its details.
A device whose link has silently died keeps that phase until it notices, while others' work is acked. So the words that a user saw could be false.

Both now name the time of the last leased read, as the `sync` command always did. The app gives the day too, since a desk may stay online for days. `BackgroundSyncTest` and `AppStatusTest` check the words.

Leases for renewals were rejected. They would only shorten the time in which the bare words are false, and a hundred idle readers would [hold up writers](../many-spaces.md) again.
