# Android's own SQLite under the store

## The problem

Devices use SQLite through a JDBC driver with a native library. That driver has builds for Android, but
nothing on a desktop can run them, so a test would have shown only that the Linux build works.

## The choice

A second engine over `android.database.sqlite`, with the same file layout. Robolectric runs those classes,
and an app ships no native library. The two were not compared for speed: there was no tablet to do it on.

Three of Android's habits had to be undone:

- Its default answer to a damaged database is to delete the file, and with it any unsent work.
- A transaction that starts with `BEGIN` belongs to one thread, while the engine's lasts from one sync to
  the next, across threads. Android does not track savepoints, so the engine uses one.
- A row must fit in a window of 2 MB, and a local snapshot may not. Values are read in slices.

## What failed

With Android 8's classes on the class path, Robolectric 4.16 did not start: its own code names later ones.
The module compiles against Android 15, and is checked and tested as Android 8. Maven's dependency plugin
cannot unpack the two `.aar` files that Robolectric needs, so Ant does.
