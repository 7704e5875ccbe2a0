# TABLETS-20: marking a link as metered did not stop the photos that were coming

Status: fixed.

The tester of tablets found it: `setMetered(true)` after the first of twelve photos, and all twelve came.

A round read the flag once, and one round moves the whole backlog. Restarting syncs as a freeing does would make a plain `sync` fail. So a round that
began unmetered now drops its link at the first body that arrives after the flag is set. The sync goes on over a new link, as after any drop, and the
frames that were on their way are lost.

`BehindStoriesTest.markingALinkAsMeteredStopsTheAttachmentsThatAreComing` shows it.
