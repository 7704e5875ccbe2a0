# tally8-5 A full tablet in port cannot make room by the manual's steps (ledger7-7's fix)

Status: open. This is its tester's account; no fix has been tried.

- **Steps:** Under 32 MB are free, and another followed space has 8 MB of news. The user unfollows a space and frees it, as the manual and the error say, then sets a budget of 0 and syncs.
- **Got:** Freeing is refused, since its sync fails on the full disk; that error says to free the space. The budget waits for a complete sync, which cannot come. 0 MB are freed; 0.6.0 freed the space at once.
- **Breaks:** SAV18. `--offline`, which the message offers, is the path that may delete a last copy, though the cluster is in reach. Unfollowing every space with news should also do (not tried).
- **Cause:** Freeing demands `currentAsOf` of a sync of *all* spaces, downloads included, where it needs only the word on what is here.
