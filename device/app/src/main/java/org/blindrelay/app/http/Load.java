package org.blindrelay.app.http;

/**
 * What a call keeps in memory while it runs. Calls of one kind take turns, as many at once as the
 * heap has room for, so a long query or a slow download holds up no edit. The heap is the
 * process's, so all servers share these.
 */
@SuppressWarnings("ImmutableEnumChecker")
public enum Load {
  /** Next to nothing. Such a call never waits. */
  LIGHT(1),
  DOCUMENT(256 << 20),
  HISTORY(256 << 20),
  QUERY(256 << 20),

  /** Every device's status. It waits for the nodes, and so must not hold up queries. */
  FLEET(1L << 30),
  /** Some chunks of an attachment. Its body is not read before its turn. */
  FILE(16 << 20),

  /** All of the people. Its body is not read before its turn. */
  ROSTER(4L << 30);

  /** A body or an answer of up to this size is not counted, since every connection may have one. */
  static final int SMALL_BYTES = 32 << 10;

  /** Bytes that wait for their call's turn, and for their reader. Each is 1/16 of the heap. */
  static final Budget BODIES = new Budget(16);

  static final Budget ANSWERS = new Budget(16);

  private final Budget turns;

  Load(long heapBytesPerCall) {
    turns = new Budget(heapBytesPerCall);
  }

  boolean readsBodyInTurn() {
    return this == FILE || this == ROSTER;
  }

  Budget.Share awaitTurn() {
    return turns.take(this == LIGHT ? 0 : 1);
  }
}
