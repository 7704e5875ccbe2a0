package org.blindrelay.host;

/** Says when a node may show what its store holds: once other nodes have noted that. */
public interface Noting {
  /**
   * Runs a task, on any thread, once every fsync that has ended is noted and it {@link #isOpen}.
   * Tasks keep their order, and must only pass work on to a loop.
   */
  void whenNoted(Runnable task);

  /** Whether no other process can have gone on from a copy of the store. Any thread may call. */
  boolean isOpen();
}
