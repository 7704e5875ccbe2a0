# K39: after a kill, whoever took the app's port got scripts' requests

Status: partly fixed. The manual's way to call is safe. A caller that uses the port itself cannot be made so.

It comes from the project's own record. `app/url` and `app/header` outlive a kill, and the manual's `curl` sent its report to
whoever listened there.

## The fix

The app also listens on `app/socket`, a Unix socket in its private folder, and the manual calls through that. No other user can
take it, and a dead one refuses the connection. The JDK's HTTP server cannot listen on such a socket, so `UnixDoor` relays to the
port inside the process. That costs two threads for each connection. On a disk that allows no sockets the app runs without one, and its status says so.

I looked for a way to protect unchanged scripts, by making `header` vanish with the process. A watching child process is too late by
some milliseconds, and dies with a power cut. A link into `/proc/PID/fd` exists only on Linux, and after a reboot may lead to
another process's file. I built neither.

## What is left

- A script that calls the port sends its request before any answer, so nothing that the dead app left can stop it. It must use the socket.
- A browser knows an `http` page only by its address, and any user can take a free port. So a page that is *reloaded* while the app
  is down is the other program's. It finds no readable draft and no valid token, but it can show a form. A new address at each start
  would not help a reload, which goes to the old one. It would take a certificate that the browser trusts, or a port that only root can take.
- Another user can hold the 256 connections. The JDK's server counts them before any handler runs, and the socket leads there too.

Tests: `AppCommandTest.afterAKillThatExampleSendsNothingToThePortsNextOwner` and
`EveryCallTest.theSocketLeadsToTheApiAndTakesThePlaceOfADeadOne`. I saw both fail without the fix.
`known-bugs/run K39` shows the rest.

## Holding the port

Three more ways were argued, and none was built.

| Way | Why not |
| --- | --- |
| A socket unit holds the port | It works only where someone installs it, and from boot on only as root. The plain `blindrelay app` would be as it is. |
| A second process holds it | It outlives a kill, but not a reboot, after which browsers reload their tabs. |
| A service worker answers the reload | The browser asks the port for a newer worker, so the other program would replace it. |

## Keeping the private file as the top page

A reload would then read `open.html`, which could frame the app once that has proved itself. I tried it in Chromium 156, with a bare server and four files, with and without third-party cookies and in a private window. All three gave the same answers.

| Question | Answer |
| --- | --- |
| Can a file frame the port, and does the frame get storage, locks and a worker? | Yes. |
| Can the app let just that file frame it? | No. `frame-ancestors` with the file's address refuses it. Only `file:` works, which admits every local file, a download too. |
| Is the frame's storage its own? | No. Another file's frame sees the same. |
| Does the frame see what the page stored as a top page? | No. It has another partition. |

So the browser allows the frame, but not on the terms that the app needs. Unsent edits that 0.5.0 left in a browser, or that a page opened by the printed link leaves, would be out of the framed page's sight, and so in effect lost.
That trades a form that another local user can show for lost work on any machine. Every program that drives the page would also have to find it in a frame. I did not build it, and the bug stays as a limit.
