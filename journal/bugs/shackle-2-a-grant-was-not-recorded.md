# shackle-2: A grant is not recorded

**Found by** the tester of the fix of [logline-3](logline-3-an-admins-word-was-not-recorded.md), whose mistake `Membership.grant` has too. It is open, with no fix tried.

The same rule would do for `space add`. A roster must not use it, or each administrator would record every role again.
