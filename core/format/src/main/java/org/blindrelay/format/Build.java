package org.blindrelay.format;

/** Which version of blindrelay this is. An Android app has no manifest to read that from. */
public final class Build {
  public static final String VERSION = "0.7.0";

  /** The earliest version that may run beside this one. What earlier ones stored still opens. */
  public static final String OLDEST_PEER = "0.6.0";

  /** The last version that did not say which it is. */
  private static final String UNNAMED = "0.1.0";

  private Build() {}

  /** Whether another side says that it is from before {@link #OLDEST_PEER}. */
  public static boolean isTooOld(String version) {
    return claimed(version).matches("0\\.[1-5]\\..*");
  }

  /** What to tell the user of such a version. Each of them shows it, in words of its own. */
  public static String adviceFor(String tooOld) {
    return ("blindrelay " + VERSION + " works only with " + OLDEST_PEER + " or later. Upgrade")
        + (" the side that has "
            + claimed(tooOld)
            + ", and keep its folder: nothing in it is lost");
  }

  /** The version that another side says it has, fit to be shown. */
  public static String claimed(String version) {
    if (version.isEmpty()) {
      return UNNAMED;
    }
    return version.matches("[\\w.+-]{1,32}") ? version : "unknown";
  }
}
