# Gson writes the cluster map through these classes' fields.
-keepattributes Signature,Record
-keep class org.blindrelay.transport.MapText,org.blindrelay.transport.MapText$* { <fields>; }
