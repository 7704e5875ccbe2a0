# The web app and its local API

Times are medians of 21 calls from `ApiBenchmark`, on a 32-core VM that other builds kept overloaded. They
show factors, not milliseconds.

## Typing while a shipmate types

The page is one more replica, a few milliseconds behind its device. A shipmate's change can land between
the page's last read and a keystroke, and then the keystroke's position counts in a text that no longer
exists. If the process is down, the gap can be hours.

| Option | Outcome |
| --- | --- |
| Send splices, and apply them to whatever is there | Tried, by taking `seen` and `repeat` out of the page's request. Under a shipmate's edits, "Frame 12 needs all its welds." was stored as "ame2  dseellt  sild s.e wan1Fr". After a restart, a sentence landed inside the word "Stern". A lost answer turned "12" into "121". Three browser tests catch this. |
| Refuse a stale edit, and let the page rebase it | Not built. It needs a second merge, in JavaScript and from diffs, which guess. Every other language's client would need one too. A rating would silently replace one that the user never saw. |
| Run the CRDT in the page | Not built. It is a second implementation that must agree with the first to the byte. |
| Make the change depend on the heads that the user saw | Chosen: `Document.editAt`. |

To the merge, such an edit is just an offline one, so it needed no new rule. The page merges nothing. It
bases each edit on the id of its previous one, and takes the device's version only when it has nothing to
send and no word is being composed. A diff is used only to move the caret, where a wrong guess loses nothing.

Repeating comes almost free. One edit of one version has one plaintext, so the device looks for its own
change with those dependencies and bytes. That needs no request ids and survives a crash. It has to be asked
for, since two tabs may really mean to add 1 to the same version twice.

**A wrong guess.** The first `editAt` replayed the whole history, on the theory that races are rare. But
one slow edit lets more keys pile up, and those are based on the same overtaken version, so each is slow
in turn, with the device locked. It now starts from the local snapshot, applies the part of the tail that
the version contains, and checks that the heads come out equal. If they do not, it replays as before.

| Changes in the document | Whole replay | From the snapshot | An edit with no race |
| --: | --: | --: | --: |
| 1,000 | 12 ms | 18 ms | 6 and 10 ms |
| 100,000 | 400 ms | 13 ms | 5 and 7 ms |

The last column has both runs; the second was under more load. Undo, history and past versions still read
everything (240 to 550 ms at 100,000 changes). They follow a tap and not each key, and were left.

## Keeping others out

- **No cookie.** Browsers send a host's cookies to all its ports, so any local user's server would get it.
  A header also makes cross-site requests fail by default. The price is that `EventSource` and `<img src>`
  cannot send one: the page reads events with `fetch`, and shows photos from blobs.
- **No token in arguments or logs.** The browser is started with a private file that redirects, and the link
  is printed only to a terminal.
- **A token for each run, and a key that lasts.** Unsent edits must survive a restart, so an open page must
  get back in. With one lasting token, its retries would hand that token and the edits to whoever took the
  free port. So the page asks for proof of the key first, and derives the new token. The key is never stored
  in the browser, so a reload into a stranger's server gives away only a dead token.
- **Unsent edits are kept encrypted.** At first they stayed in memory, since the browser's storage would put
  plaintext beside an encrypted store. `app/key` could not encrypt them either: it lies on the same disk. The
  key is now derived from the device's locked secret. A draft is written only while an outbox is stuck, so
  ordinary typing costs nothing. An edit in a draft is never added to, so a stale draft is only a repeat.

## Smaller choices

- **The JDK's HTTP server,** since one user and some twenty routes need no framework. It cannot limit the
  time for headers apart from that for a body, so another local user can hold its 256 connections.
- **A pushed edit is not yet "saved".** It came from one server. Until the next sync, up to 25 s later, a
  shipmate's report read "On this device only" under "Up to date". The app now asks for a sync a second after
  a push. Only the app does: a sync for each push would cost every background device's servers a lease.
- **A status that stuck.** Twice, early on, the demo's test saw "On this device only" stay for a minute. The
  feed was suspected, but the status itself went backwards. A sync drops acked items from the outbox, and then
  moves the "on two replicas" mark only if both replicas listed all that the device has. A shipmate's push in
  mid-sync holds the mark back, so the device's own acked edit was covered by neither. With two background
  devices editing within 40 ms of each other, 10 of 150 edits went from saved back to "on this device only",
  and 12 read so under "up to date". An item with stored receipts now counts as saved. The feed reports
  differences, so it can miss such a flip and its return, which would leave the page stale for good. That this
  is what the two early failures were is an inference. The page also reads again every 2 s while it shows an
  unsaved report under "Up to date".
- **The host's view reads a copy of a running server's store,** not the tablets' idea of what they sent. Its
  search also looks for the latest ciphertext, to show that it can find something.
