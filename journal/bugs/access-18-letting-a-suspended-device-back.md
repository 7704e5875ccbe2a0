# A space's admin could not let a suspended device back in

Status: fixed.

The tester of access ran the `space add` that the notice named, as an admin who did not administer the organization. It was refused.

**Cause.** Without the directory, a device's keys came from its live grants, and a suspended one is not live.

**Fix.** They come from any grant that stands and is not ended. Grants that disagree on the keys are still refused. It costs nothing.

**Test.** `RemovalTest.aSpacesAdminLetsASuspendedDeviceBackIn`.
