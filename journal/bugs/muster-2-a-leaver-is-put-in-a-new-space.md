# muster-2: a leaver was put in a new space

**Found** by the tester of people and sign-off. One administrator dropped a person with a role in `*`. Another, online but not synced, founded a space. The leaver read it, and nobody was told.

**Cause.** A roster was expanded into grants once, by whoever applied it. Its facts merge to the lesser right and grants to the greater, and nothing compared them later. `space create` did not sync.

**Fix.**

- `space create` syncs first if the roster would hand the key to anyone. `people apply` also syncs when it is done.
- `RosterNotices` compares every space with the merged roster, through the same `Entitlements.gaps` as a plan. Every administrator's status names each difference.
- An administrator that knows of a leaver wraps no key to it, in a new epoch, a grant or a repair.
- For the fact "unlisted" the least text meant "listed", so there the greater right won. `Fact.lesser` now knows that.

**Not done.** Nothing is mended unasked. A space's grant can arrive before the directory's fact, so an automatic removal could hold a good member's work. Members who are no administrators cannot read the roster, and still pass keys to a leaver until it is removed.

**Tests.** `AdministratorsApartTest`, of which 11 of 12 failed before. Its random case has two administrators change rosters, rename and found spaces apart, and compares what both are told with a model's roles.

**Cost.** Once there is a roster, an administrator's first status in a process reads every space's access records. Offline, `space create` may wait 10 s unless given `--offline`. A role that is set by hand against the roster is reported until one of them is changed.
