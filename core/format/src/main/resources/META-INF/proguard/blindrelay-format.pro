# EnumSet and EnumMap call this by reflection.
-keepclassmembers enum org.blindrelay.** {
  public static **[] values();
}
