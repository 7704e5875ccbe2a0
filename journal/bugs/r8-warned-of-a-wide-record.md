# The APK's build warned of an invalid stack map

**Found** in the build's log, for `DocumentRoutes$View`.

**Cause.** For a record's `equals`, `hashCode` and `toString`, R8 8.5.35 writes a helper that pushes every field, with a stack of 16. `View` has 17 fields.

**Did it work?** By reading, yes. The warning is of that helper alone, and nothing calls those three on a view: Gson reads its fields. It was not run on a tablet.

**Fix.** `View` has its own three methods, so R8 writes no helper. Any warning of R8 now fails the build.

**Test.** `release/apk`, in CI.
