# The client's packages, its API and its errors

## The problem

A design review (not our own figures) found nine pairs of packages in `client` that imported each other. By the time we got to it, `internal` had 83 files
and `documents` 79. About thirty classes took the whole `Workspace`, and queries and imports took `Core`, so anything could reach anything.
`Device.core()` was public, and the app, which is meant to show that the API suffices, used it.

## The move

A script moved the classes by a table. To widen visibility it asked javac's tree API which package-private members would be used across the new borders,
and made those 564 public. It missed one, an interface that only a lambda implements. That is the price of the split: Java has no visibility between
package and public, and the module system does not run on Android. The largest internal package now has 34 classes.

The review proposed six packages. We made more, and left the small ones that already had one job (`sync`, `files`, `lines`, `csv`) where they were.
Its order did not hold in two places: a salvage opens a whole `Core`, so it stands above `runtime`, and the sync's threads need nothing but the lock, so they stand low.

## The cycles

After the move, 58 classes pointed upwards. Four changes removed nearly all of that.

| Change | Classes freed |
| --- | --: |
| `AuthContext`, the part of `Workspace` without documents, which `auth` and `maintenance` take | 31 |
| `DocumentHost`, five methods beside `SyncHost`, in place of `Core` | 11 |
| Moving a method to its caller, or passing in what it needs | 8 |
| `Upload` and `AttachmentStore` back in `documents`, since they take its lock | 2 |

We had expected keys and rights to be tangled with documents. No class in `auth` used them at all; only the service locator made it look so.
`Workspace` extends `AuthContext`. Holding one would be cleaner, but would have changed every `parts.spaces()` in the tests while others worked in them.

**What does not hold.** The API's own package is in a cycle with its implementation. `Device` builds a `Core`, which returns a `DeviceStatus`, and both public
classes must keep their package. `Form`, `Index`, `Filter`, `IssuedReport` and `VerifiedHistory` call the code that parses or checks them. Breaking that takes
interfaces and a service loader, which R8 then needs rules for. `LayersTest` therefore orders the 24 internal packages, and forbids them only the API's entry points.
Within `auth`, classes still find each other through `AuthContext`.

## The API

The app needed two things from `core()`: reads at one moment, and a key for drafts. They are now `readTogether` and `applicationKey`.
We considered a public `atomically`, which would also have served the command's roster and erasure. We left it out: inside it "on the disk when the call returns" is false,
a caught refusal could leave half a write, and freeing commits as it goes. So four classes of the command still use `tooling.Internals`, and `PublicApiTest` names them.

Public signatures still name `Engine` (in `Platform`, for Android), `Receipt` and `ClusterMap.Node` (in `Loss`, as proof), and `Item`, `AttachmentHeader` and `SyncObserver`
(in `SyncListener`). Wrapping them would break programs for no gain to their users. The test pins the list.

## Typed problems

`sync` left out "Nothing is lost" if any message contained "damaged", and messages quote space names, so a space called `damaged-hulls` changed the advice.
`ClusterSync` and two of the simulation's checks matched on words too.
Our first test killed two nodes, and never got as far as naming a space, since a lone node soon admits no device. `FailedSyncTest` uses a quota, and fails with the old line.

| Option | Why not |
| --- | --- |
| Change `problems()` to the new type | It breaks every program that prints them. |
| A sealed interface, which the command words | All kinds have the same fields, and each application would have to word twelve of them. |
| One type in `sync` and a copy in `client`, as for `Loss` | It is two enums to keep equal. |
| **One record with an enum, as `causes()` beside `problems()`** | Chosen. The type lives in `org.blindrelay.sync`. |

The advice changed in two cases. It is now left out when no replica has a sound copy of something, where it used to be given. It is now given when a replica
refuses because it is repairing its own copy. Warnings, `leftOut()`, `delays()` and the problems of files and shipmates are still only text, and `chaos` and one line of the app's page still match on some of those.
