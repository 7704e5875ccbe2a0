# A removal made at sea is lost if its author is revoked before port

Status: no fix. What would mend it gives every stolen admin's tablet a way to lock members out.

The threat model lists this, and the tester of access showed it. An admin removes a stolen tablet at sea, and is herself revoked. No server takes
her removal, so the tablet stays a member. Only her own device names the decision.

The proposed fix was to let a revoked device hand in removals, which would suspend their targets. I argued it, and built nothing. Whoever holds a revoked
admin's tablet signs exactly the same bytes, and no clock is trusted. So a server that takes hers takes a thief's, who could then suspend every member of
every space from anywhere, at the moment when it is promised to be able to do nothing. And a device is revoked because it is thought to be in other hands.

Taking them only as a message to the admins would lock nobody out. But it would not keep the stolen tablet out either, and it would give a thief a way to have
admins remove honest members.

What holds: her device names each such decision and says to have it repeated, a shipmate who had her removal can carry it in, and it then suspends the tablet. An
admin who is merely leaving should be removed, not revoked, which lets her work arrive.

Her device's notice reached nobody who could act on it. So `org revoke` now tells the revoker, whenever its target ever administered anything, that such decisions are lost and whom to ask. It cannot say whether there are any.

## Withholding keys only

A review proposed that such removals only withhold new keys and ask the admins, as late revocations do. That too was argued, and not built. A member with no new key reads nothing new and is never up to date, so it is the same lock-out.
A late revocation needs a shipmate to carry it, while this would be open to every thief with a link. It would also undo the promise that a revoked device can do nothing at a server.

## K1 and K6 exclude each other

In both scripts a revoked admin signs the removal of a writer, and no other device sees it before the revocation. This one wants the writer out, and [K6](k6-revoked-edits-through-a-shipmate.md)'s wants it in.
They differ only in when it was signed, which nothing shows, and in the way it travels, which a thief can choose.
