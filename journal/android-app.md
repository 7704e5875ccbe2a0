# The app on Android

## The problem

Inspectors work on tablets, and there was nothing to install on one. No tablet or emulator was at hand either, so each choice below
was also judged by how much of it could be run here.

A study that the project was given, not our own, had built a trial APK: today's pages in a WebView, with no port. Its dex synced on ART 10 in
0.44 to 0.69 s, against the JVM's 0.63 to 0.80 s. It put the chance of a first launch working at 75%, and of a whole day at 30%.
We kept its design, and nothing here has tested those estimates. It lacked shipmates, files and salvage, left photos plain in its cache, and lost one if Android ended it behind the camera.

## The choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How the pages reach the device | A loopback port; replacing `fetch`, `print` and links' clicks, as the study did; files of the tablet's own | The last. Any app can connect to a port. Replacing globals needed a made-up token and handshake. Three small modules name all that differs. |
| Screens for joining, files and salvage | More pages; native | Native. They are needed most when the store or the WebView does not work. |
| The camera's photo | Through the WebView's chooser; attached by Java; kept by Java and attached by the page | The last. The chooser's answer dies with the process, and nobody can tell when its file may be deleted. Attaching from Java would skip undo and the question about a signed report. |
| Where the camera writes | A pipe into a cipher; a plain private file | The file, encrypted when the camera returns. Cameras may seek, and there was none to try a pipe on. |
| Saving a file | A copy in the cache first; asking first, then streaming from the page | The second, so no plain copy exists. If Android ends the app behind the picker, the empty file is deleted and the user is told. |
| Signing | A throwaway key; none | None. An APK with a throwaway key installs, can never be updated, and uninstalling destroys unsaved work. |
| R8's optimizer | On; off | Off. The tests run classes, not the dex, so the less is rewritten the better. The APK is 2.2 MB; the study's smaller app, optimized, was 1.3. Speed was not compared. |
| Pinning the firm by managed configuration | Its fingerprint, and then no comparing; nothing yet | Nothing yet. See the wrong guesses. |

After a restart behind the camera, a photo goes under the report's Photos and not to its item: a shipmate may have moved the rows meanwhile.

## Checking the dex

`CheckReferences` resolves each class, method and field of the dex. No signature of Android 10's API could be had, so Java's classes are held to Android 8's,
which is stricter, and Android's own to 8's or to 10's real framework. That jar also has hidden methods, so a call to one would pass.
It found 22 absent names, none reachable: `absent.txt` gives the reasons. A name that is listed and no longer needed fails too.

R8 took 160 to 180 CPU-seconds on a busy machine, 60% of it in one thread that traces the program. Neither dropping Gson's conditional rules (161), nor four threads (166), nor the
optimizing JIT (230) helped. D8 took 78, but leaves all of every library in, for a zip of 5.4 MB. So CI makes the APK beside its last scripts.

## The release's dex on ART 10

The runtime was Debian 11's `android-libart` 10, with the core library compiled from Debian's sources, Conscrypt 2.2.1, ICU 72 and the JDBC driver's SQLite.
It only interpreted, so its times mean little: 7 ms an edit, and 5 s to sign, issue and verify a report with 3 MB attached. The build is not in the repository.

- The self-test's eight checks of the library passed. Three are the study's bugs, whose fixes had never run on Android: a form with a length,
  a pattern that only 0.4.0 could publish, and the reason for refusing a certificate.
- A sync with three nodes ended up to date.
- 47 calls through the bridge had the same statuses, keys and types as on the JVM. That was the worry about R8, since only Gson reads those fields.

## Wrong guesses

- We took an invite's fingerprint for the organization's, and let a managed tablet skip the comparison. A test showed that they differ: the invite's also covers the cluster,
  so skipping it would have let anyone swap that. One-tap joining must pin both. `JoinScreen.offer` is where an invite from a link or a QR code would arrive.
- The self-test first asked the keystore for a key as a new device does, which makes one if it sees none. A keystore that failed for a moment would have had the real key replaced. All now ask through `Home.unlock`.
- The button for the tablet's own screen was navy on navy. Its test would have pressed it all the same; a screenshot showed it.
- Debian's `aapt2` refuses `<queries>`, so the self-test cannot ask whether a camera app or a picker is installed.
- R8 copies the libraries' own signature files into the APK. They are deleted.

## What a tester found

Six bugs, within ten minutes. Four deleted or stranded the only copy of something, each by taking one fact for another.

| It took | For | So | Now |
| --- | --- | --- | --- |
| Not joined | Holding no work | After a salvage, choosing another name deleted the store | Only a device that never had a session or a salvage is given up |
| Offering a file | Saving it | A failed save deleted the photo | It stays until it is written or given up |
| A cancelled camera | Every waiting photo | An earlier one that had met a full disk went too | Only that shot goes |
| One damaged note | A damaged roll | The camera stopped for good | That photo is offered as a file |

A waiting photo also outlived a revoked tablet's wipe, and a file that replaced a longer one kept its tail.

## Left open

- Shipmates are dialled over Android's default network, which is the mobile one if the Wi-Fi has no internet. Binding those sockets needs a socket factory for shipmates alone.
- Targeting Android 17 will need `ACCESS_LOCAL_NETWORK`.
