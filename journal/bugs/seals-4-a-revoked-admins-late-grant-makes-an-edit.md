# seals-4: a revoked admin's late grant made an edit show at sea

Status: fixed.

Two testers of the dates that travel each found it; one calls it dates-2. A thief made a reader a writer, and that device's edit showed with no warning on a member who had heard of the revocation.

**Cause.** A removal was discounted if it *may* be late, but a grant only once the replicas had dated it. The warning looked at the edit's author, and not at whoever made its grant.

**Fix.** A revoked device's grant that no Witness names is discounted too, with all that rests on it. A read warns while any grant on which an edit rests is undated. Three limits keep saved work in sight:

- A witness accepts the grants before its own. A newcomer at sea is sure of nothing, and its word would else hold all the work in a space whose founder is revoked.
- A grant that raises no role is not discounted, since that would let in what a demotion holds.
- A removal of the grantee still keeps that work. If the grant proves late, it is held anyway.

**Cost.** At sea, saved work is held if no member who has spoken knew its grant to be saved, as the revoked device's own is. It is reported, and comes back in port or on meeting a member who knows.
A hostile member can still make such an edit show until then, with a warning.

**Tests.** `DisputedGrantStoriesTest.aRevokedAdminsLateGrant…` and `aNewcomerAtSea…`, which I saw fail without the fix, the second for its warning. `workUnderItsSavedGrant…` guards against holding too much.
