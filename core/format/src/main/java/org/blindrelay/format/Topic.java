package org.blindrelay.format;

/** What a store indexes items by. A document's topic is a keyed hash of its name. */
public final class Topic extends FixedBytes<Topic> implements Comparable<Topic> {
  // Only for a class that itself names Comparable does a HashMap stay quick among chosen keys.

  public static final int BYTES = 16;

  /** The topic of a space's access records, and of an inbox's notices. */
  public static final Topic ACCESS = new Topic(new byte[BYTES]);

  Topic(byte[] bytes) {
    super(bytes, BYTES);
  }

  public static Topic fromBytes(byte[] bytes) {
    return new Topic(copy(bytes));
  }
}
