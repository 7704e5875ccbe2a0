# A waiting link was in the process list

**Found** by a tester, with the script `warden-7-a-waiting-link-is-in-the-process-list.py`.

**How it showed.** `device join LINK` waited up to five minutes, with the link in its arguments.

**Cause.** The command took the link itself as well as a file.

**Fix.** It refuses that, and takes a file or standard input.

**Test.** `InvitationTest` in `cli` has the refusal.

**Cost.** Scripts that pass the link as an argument must pipe it to `device join -`.
