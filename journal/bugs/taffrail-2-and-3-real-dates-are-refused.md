# taffrail-2 and taffrail-3: real dates are refused after a 0

Status: fixed, by making [the date a text field](../date-field.md).

**Found** by the tester of the app's fixes. Both are left by [scuttle-2](scuttle-2-a-january-date-was-refused.md). The page says that it refused, and keeps the stored date, so typing it again works.

- **taffrail-2.** With 15 January stored, type 1, Backspace, 0 and Tab in the day, and then correct it to 7. The typing passed over 1 January, so `noteOrigin` suspects both parts.
- **taffrail-3.** Leave the day as 0, pick 2 March from the calendar, and then 1 March. A pick that equals the last typed date passes for Escape.

The guard of [porthole-6](porthole-6-a-zero-was-stored-as-january.md) caused them. It stays, since a date that nobody typed is worse than one that must be typed twice.
