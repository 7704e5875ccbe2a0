# A withdrawal said that the replacement had joined

**Found** by a tester, with the script `warden-8-a-withdrawal-says-that-the-replacement-has-joined.py`.

**How it showed.** Withdrawing a replacement's unused link advised revoking it.

**Cause.** The command warned of any used link of that name.

**Fix.** It warns only of an unrevoked device of that name.

**Test.** The script. No test in the repository failed first.

**Cost.** None.
