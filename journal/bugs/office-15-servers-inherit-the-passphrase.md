# Servers inherited the administrator's passphrase

Status: fixed.

The tester of office work followed the README, which exports `BLINDRELAY_PASSPHRASE` and then runs
`cluster up` in the same shell. By that tester's report, all three nodes then had the passphrase of the
administrator and of the recovery key in their environment.

**Cause.** `ChildJvm` passed on the whole environment.

**Fix.** It drops both passphrase variables. The same mistake had a second way in: `blindrelay server`,
run by hand in that shell, is no child of a JVM. A JVM cannot change its own environment, so the launcher
unsets the two for `server` and `cluster`. A node that is started with `java -jar` gets what it is given.

**Cost.** None. Nodes that are running keep the variable until they are restarted.

**Test.** `ServerStartTest.noServerInheritsAPassphrase` reads the environment of nodes started both ways.
