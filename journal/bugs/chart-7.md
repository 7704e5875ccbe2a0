# chart-7: a ship that syncs by courier never heard of a move

- **Found by** a tester, with `chart-7-a-ship-served-by-couriers-never-hears-of-the-move.py`.
- **How it showed.** The new cluster's receipts were refused as "altered" on every trip. The former cluster's said "Saved".
- **Cause.** A file of receipts had only a map and receipts, and was checked under the tablet's own pin.
- **Fix.** A gateway shows a courier the recovery key's notices: in a pulse, or with a closed cluster's refusal. The courier puts them in `known_revocations` of the map's frame, since 0.6.0 refuses a file with a frame of another kind. The tablet takes them before it counts any receipt.
- **Not done.** A courier does not follow a notice itself. It has no key to check one with, so a host could send it to any address. It says to use the new `cluster.json`.
- **Test.** `LeftHostTest.itIsToldAtTheNextSyncAndCouriersBringTheNoticeFromEitherHost`.
- **Cost.** A file of receipts is read twice, and after a move is longer by the notices. A tablet of 0.6.0 passes over them, and so still needs a shipmate or a file.
