# A new space lacked the form for all spaces

**Found** by a tester, with the script `warden-6-a-new-space-lacks-the-form-for-all-spaces.py`.

**How it showed.** A second administrator, who was online, founded a space without a form that was saved for `*`. Nobody was told.

**Cause.** `space create` synced first only if the roster had a role in `*`.

**Fix.** It also does whenever there is another administrator, and warns if it cannot.

**Test.** The script. No test in the repository failed first.

**Cost.** A sync, or ten seconds, before each such `space create`. A program that calls `createSpace` must still sync by itself, and nothing reports a form that is missing afterwards.
