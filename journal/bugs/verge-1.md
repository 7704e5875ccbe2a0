# verge-1: a mirror forgot what it owed

- **Found by** a tester, with `verge-1-a-mirror-whose-disk-was-full-is-current-without-saved-reports.py`.
- **How it showed.** After a full disk the mirror was current with 14,469 of 80,005 spaces (the tester's figures), and a cluster founded from it lacked saved reports.
- **Cause.** Above 1,024 failed spaces a follower cleared its list, though its place in the feed had passed most of them.
- **Fix.** The list keeps its first 1,024. Any more set a flag, and the follower is not level until it has read the whole feed again without that. The spaces' cursors are already on the disk, so the feed is the record of what is owed. No round begins on a full disk, which also stops the mirror from blaming the nodes for that.
- **Test.** `MirrorCurrencyTest.itForgetsNoSpaceThatItOwesHoweverManyThereAre` and `itBlamesNoNodeForItsOwnFullDisk`.
- **Cost.** While a replica withholds over 1,024 spaces, its feed is read again every 10 s. With a full disk the lag grows even if nothing is new.
