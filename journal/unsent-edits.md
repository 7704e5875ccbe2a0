# Edits between the page and the device

The fault report (not my own figures): add 20 photos of 3 MB, type a note and reload, or type while the process
is paused for 3 s. The note and some photos were lost, under a badge that said "On this device only".

There were three causes. The badge changed when an edit was made, not when it was stored. One queue carried
everything, so the note waited behind 60 MB. And a draft was written only after a request had failed, which a
slow or paused process never makes it do.

So the badge now says "Storing…" until the device has answered, edits overtake photos, and every write goes
into the encrypted draft as it is made. Writes became plain data for that, which also lets a deletion or an undo
outlive the page.

## Who writes the draft

Encryption and IndexedDB are both asynchronous, and a reloaded page stops at once. I ran the same storing code in
two places, in Chromium 156 on a busy 32-core VM. Each run picked 20 photos, typed " Keel bent." and reloaded,
about 0.3 to 0.5 s after the picking. There were three runs for each cell.

| The draft is written by | Photos kept, process running | Photos kept, process paused | The note |
| --- | --- | --- | --- |
| A worker that dies with the page | 4, 5, 4 | 3, 3, 3 | Once cut to " Keel b" |
| A service worker | 20, 20, 20 | 20, 20, 20 | Whole |

Handing a `File` to a service worker is one message, and the worker finishes after the page has gone. Two other
ways were not built. `localStorage` is synchronous, but the browser has no synchronous cipher, and holds no 60 MB
there. Storing the `File` itself leaves plaintext beside an encrypted store.

**The worker opened a hole.** A browser fetches new versions of a service worker by itself, from whichever program
has the port. My first version sent each draft, and its key, to the registration's active worker, which could be a
stranger's. The page now takes only the version that it fetches just after the server has proved itself. If that
is replaced, it keeps no drafts, and says so, until the real server is back.

I first let the page wait at most 2 s for the worker before it showed any report. A test then stopped the process
before the worker was ready: in a browser that had just started it took 1.7 s, against 25 to 80 ms later. The page now waits up to 20 s.

## A backlog

A write in a draft may be sent again by the next page, and is recognised only if it is the same to the byte. So at
first each key was a write of its own. 3,000 keys typed while the process was down then took 49 s to send.

Keys now gather in a write that has not been sent, and such a write waits for its draft before it goes. The same
backlog takes 1.0 s. My first attempt gathered keys only once a request had failed, and gained nothing: 2,132 of
3,021 characters were stored after a minute. My guess is that the test's keys came too fast for the page to hear of the
failure. Gathering behind any waiting write needs no such signal.

## What the browser wrote by itself

To check for plaintext I typed and attached marked words while the process was down, and searched every file of
Chromium's profile. The drafts gave nothing away. But its session file, which restores forms, held the space's name,
since only the text fields had `autocomplete="off"`. Every control has it now.

## What is left

A browser keeps storage by port. Refusing to start on another port would let any local program keep an inspector
from working, so the app moves, and names the old port in its status.
