# Protobuf's lite runtime finds a message's fields by their names.
-keepclassmembers class org.blindrelay.wire.** extends com.google.protobuf.GeneratedMessageLite {
  <fields>;
}
