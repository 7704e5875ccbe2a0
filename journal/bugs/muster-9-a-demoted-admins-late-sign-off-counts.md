# muster-9: a demoted admin's late sign-off counted

**Found** by the tester of people and sign-off. An admin was made a writer, and a shipmate saved that. The former admin then signed at sea, and the report was issued.

**Cause.** `OpenCase.concernsBundles` said that a demotion to writer bears on no bundle, which was true only before bundles could use an admin's grant. The closing then kept the late one.

**Fix.** A demotion reaches whatever was done under an earlier, higher grant, bundles and records alike, and `concernsBundles` is gone. Every closing chooses among just those bundles, or a later one under the writer's grant would keep its whole past. A removal first closes such a demotion, for the same reason.

**Test.** `SignOffTest.aDemotedAdminsSignOffThatTheReplicasCallLateStaysHeld` failed before.

**Cost.** Ordinary late edits under the admin's grant are held too, as they always were when the demoting admin synced first.
