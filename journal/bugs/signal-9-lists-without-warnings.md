# signal-9: three lists did not say that their space was behind

**Found** by the tester of the local API. In a space that was not followed, `/query` warned, but `/deleted`, `/held` and `/count` were short in silence.

**Cause.** They never asked for warnings.

**Fix.** They carry those of a query, at the cost of a query for one row.

**Test.** `HeldWorkTest.everyListOfASpaceThatIsNotFollowedWarnsAsAQueryDoes`.
