# K38: the app's drafts were stranded by a change of port, and lost with the browser's storage

Status: fixed, as far as any page can. What has no fix is at the end.

It comes from the project's own record ([unsent-edits.md](../unsent-edits.md)). While the process is down, edits live only in the
browser, which keeps them by port. If the app came back on another, they stayed behind, and only that run's status said so.

## Another port

The app now records each port on which a page was opened. A page asks for those, and for each has the app serve it again on a lease
of ten seconds. An old page that is still open reconnects, as after any restart. A hidden frame hands over the other drafts, still
sealed. The new page stores them and then has them deleted, so a crash between the two gives a repeat and no loss. If another
program holds the port, the page tries every three seconds, in this run and in later ones.

I dropped three simpler ways before building them:

- **Listening on the old ports all the time** would take a port from the program that the user had moved the app away for.
- **Running the whole app in the frame** would give the token to an origin that another program may have served meanwhile. The
  frame gets no secret. The page takes only what opens under this device's key.
- **Forgetting a port once it is emptied** would strand a second browser's drafts. Each browser remembers for itself.

## Storage that fails

Writing the test showed more than the record had. After the storage was cleared, the page went on saying "This browser keeps them",
and its worker kept a closed database for good. While edits are stuck, the page now checks its draft every two seconds, and stores
it again if it is gone. If it cannot, it says so and locks the form until the device answers. That is the cost: with full or
blocked storage, nobody can type while the process is down.

## What has no fix

With the process down, a page can write only to the browser's storage. If the page is closed and that storage is then cleared, or
was a private window's, no copy is left anywhere. Browsers hide whether a window is private, on purpose. The page says "Not stored
yet" all that time, names private windows in its warning, offers *Save a copy*, and asks before it closes.

Tests: the four of `StrandedDraftsTest`, in Chromium. I saw each fail without the fix.

`known-bugs/run K38` shows what is left: the page is closed, its storage is cleared, and the typing is gone.
