package org.blindrelay.format;

import java.util.Arrays;

/**
 * What an organization's devices may write, named after the earliest release that reads all of it.
 * {@link FormatFeature} lists what each level allows. A device reads all that it knows, whatever
 * the level, but lists no conflict that an earlier release beside it would not.
 */
public enum FormatLevel {
  V0_5(5),
  V0_6(6),
  V0_7(7);

  /** That of every organization that was founded before there were levels. */
  public static final FormatLevel OLDEST = V0_5;

  public static final FormatLevel NEWEST = V0_7;

  private final int number;

  FormatLevel(int number) {
    this.number = number;
  }

  /** How records name it. A later level has a higher one. */
  public int number() {
    return number;
  }

  /** The highest level that this build knows, of those up to a number. */
  public static FormatLevel upTo(int number) {
    FormatLevel highest = OLDEST;
    for (FormatLevel level : values()) {
      highest = level.number <= number ? level : highest;
    }
    return highest;
  }

  /** Reads a name such as "0.5". */
  public static FormatLevel parse(String name) {
    for (FormatLevel level : values()) {
      if (level.toString().equals(name)) {
        return level;
      }
    }
    throw new BlindrelayException(
        ("blindrelay " + Build.VERSION + " knows no format level '" + name + "', only ")
            + (Arrays.toString(values()) + "."));
  }

  public boolean isBelow(FormatLevel other) {
    return number < other.number;
  }

  public FormatLevel orHigher(FormatLevel other) {
    return isBelow(other) ? other : this;
  }

  public boolean allows(FormatFeature feature) {
    return !isBelow(feature.level);
  }

  /** Throws, with the command to run, unless this level allows the feature. */
  public void require(FormatFeature feature) {
    if (!allows(feature)) {
      throw new BlindrelayException(
          (feature.subject + " needs format level " + feature.level + ", and the organization is")
              + (" at " + this + ". Once its devices and nodes are upgraded, have an administrator")
              + (" run 'org level " + feature.level + "'. If that was done, sync."));
    }
  }

  @Override
  public String toString() {
    return "0." + number;
  }
}
