# keel-3: a writer was "up to date" without its space, for good

**Found** by a tester of the core. A tablet's grant was suspended with its granter, and the tablet heard of that. The office then added the granter again, which revived the grant. The tablet never read the space again.

**Cause.** A device stops asking about a space once it knows that it is out, and comes back only for a notice. The record that revived its grant does not name it, so it made none.

**Fix.** A device stops asking only once a removal of that very device takes effect. One that is out for another reason asks in every sync, as one whose grant has yet to come does.

I weighed having administrators recall everyone whom a record revives. That needs a case for each kind of record, and the notice would have to be acked before the record.

**Test.** `FormerMemberStoriesTest.oneWhoseGrantStandsAgainGetsItsSpace`. The simulation's check of P4 does not know of suspensions, so the story switches it off for the one sync in which the tablet is suspended.

**Cost.** One more question in each sync of such a device.
