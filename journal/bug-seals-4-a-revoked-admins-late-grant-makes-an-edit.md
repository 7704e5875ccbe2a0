# seals-4: a revoked admin's late grant makes an edit show at sea

Status: open. No fix has been tried.

Two testers of the dates that travel each found it. The account and the proposal are theirs, and the cause is from reading the code.

One of them calls it dates-2. It is older than those dates. The manual says that a revoked device's late records change nothing that a member who has heard shows.

**Cause.** A removal is discounted if it *may* be late, but a grant only once the replicas have dated it. The warning looks at the edit's author, and not at whoever made its grant.

**To try.** Hold a bundle whose grant may be late.

**Script.** `known-bugs/run seals-4`
