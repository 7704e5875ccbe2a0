# A stack trace from a tablet must be readable as it is.
-dontobfuscate
-keepattributes Signature,*Annotation*,InnerClasses,EnclosingMethod,SourceFile,LineNumberTable
# The dex is then the code that the tests ran. See journal/android-app.md.
-dontoptimize
# The API answers with records and constants, whose fields only Gson reads.
-keep,allowshrinking class org.blindrelay.** extends java.lang.Record
-keepclassmembers class org.blindrelay.** extends java.lang.Record { !static <fields>; <init>(...); }
-keepclassmembers enum * { <fields>; public static **[] values(); }
-keepclassmembers class * { @android.webkit.JavascriptInterface <methods>; }
