# ledger7-3: an honest former host said "saved" and "up to date"

- **Found by** a tester, with `ledger7-3-the-former-host-says-saved-and-up-to-date.py`.
- **How it showed.** The firm moved during an outage. The former host came back, and told a tablet that it was up to date, without the office's newer report.
- **Cause.** `org move` told the former host once. And one that had the notice went on serving whoever did not follow it.
- **Fix.** The device that signed the notice owes it to the former cluster until that has acked it (`OwedNotices`). It tries after each sync, and each minute while it is online, and `status` says that the move is unfinished. The notice then [closes](../closing-a-former-cluster.md) that cluster.
- **Tests.** `LeftHostTest.itIsToldAtTheNextSyncAndCouriersBringTheNoticeFromEitherHost`, `RelocationStoriesTest.aFormerHostThatWasOutOfReachIsToldLater`.
- **Cost.** One stored row. While the former host drops packets, each sync of that one device takes 3 s longer, until `org move --former-is-gone`.
- **Left.** Between the former host's return and that device's next sync, it still serves. So does a host that ignores the notice. Seeds cover both.
