# muster-8: a renamed leaver kept a device

**Found** by the tester of people and sign-off. One administrator gave Ann Lee a laptop while another renamed her. `people revoke` of the new name missed the laptop, and no command could join the two names.

**Cause.** A person was only a name, and a rename copied the facts that it knew of.

**Fix.** Facts keep the name under which a person was first stated, as a key. A rename is one more fact, and `Personnel` gives the facts under the present names. The command also syncs before and after.
A rename by 0.4.0 shows as a device's owner being stated anew, so a device that it missed now goes with it. That made a command to join names needless, which would have let a device pass to another person.

Two more ways to miss a device came out of this. One that two administrators gave to different people is now revoked with either. One that was given to a person during their revocation counts as dropped, is named in every administrator's status, and stops rosters until it is revoked.

**Tests.** `AdministratorsApartTest.aRenameTakesAlongADeviceThatItDidNotKnowOf` and the four after it failed before.

**Cost.** Two new kinds of fact, in notes of their own. An administrator on 0.4.0 does not see a new name.
