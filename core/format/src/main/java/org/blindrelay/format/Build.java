package org.blindrelay.format;

/** Which version of blindrelay this is. An Android app has no manifest to read that from. */
public final class Build {
  public static final String VERSION = "0.6.0";

  /** The last version that did not say which it is. */
  private static final String UNNAMED = "0.1.0";

  private Build() {}

  /** Whether another side says that it is 0.1.0 or 0.2.0. */
  public static boolean isBeforeThird(String version) {
    return claimed(version).matches("0\\.[12]\\..*");
  }

  /** The version that another side says it has, fit to be shown. */
  public static String claimed(String version) {
    if (version.isEmpty()) {
      return UNNAMED;
    }
    return version.matches("[\\w.+-]{1,32}") ? version : "unknown";
  }
}
