# Gson reads and writes the cluster map through these records' names and types.
-keepattributes Signature,Record
-keep class org.blindrelay.transport.ClusterMapJson$*Text { *; }
