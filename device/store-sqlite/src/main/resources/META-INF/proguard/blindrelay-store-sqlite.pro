# SQLite's native library calls back by name, and is found by its Java package.
-keep class org.sqlite.** { *; }
# An Android app has no JDBC driver, and uses the platform's SQLite.
-dontwarn org.sqlite.**
# The driver logs through this only if the app has it.
-dontwarn org.slf4j.**
