# astern-3: a mirror that is damaged again in mid-rebuild never starts (minor)

Status: open. This is its tester's account; no fix has been tried.

- **Steps.** Kill the mirror during a rebuild. A bit flips in the half-made store's manifest. Start it.
- **Seen.** Each start exits with "cannot replace data.damaged (Directory not empty); check its permissions and its disk". That points at the folder which is the only full copy. `mirror found` still works.
- **Promise.** MIR3, "resumes after any stop". **In the fix's code;** 0.6.0 did not start on a damaged store either.
- **Cause.** `MirrorStore.setAside` calls `moveOut` onto the existing `data.damaged/` when half rebuilt. The half-made store has nothing of its own, and could be deleted.
