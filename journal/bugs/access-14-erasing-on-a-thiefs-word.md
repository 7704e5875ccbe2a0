# A device erased a space on a known thief's word

Status: fixed.

The tester of access had a revoked admin's tablet run `space remove --erase`, and an uninformed shipmate pass that on. The victim knew of
the revocation, and erased its copy all the same.

**Cause.** Only a revocation's request to erase was checked for its author, and not a removal's.

**Fix.** A removal's is ignored if its author is revoked, in doubt or a [stranger](access-8-accomplice-gets-new-keys.md).

**Cost.** An honest request is ignored too, if its author is revoked before it is carried out. Another admin can repeat it.

**Test.** `RemovalTest.nothingIsErasedOnTheWordOfADeviceThatIsKnownToBeRevoked`. Its first form passed without the fix, because the victim
counted its copy as unsaved and would have erased nothing anyway. It now has a control that does erase.
