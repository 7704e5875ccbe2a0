package org.blindrelay.app.http;

import java.util.ArrayList;
import java.util.List;

/**
 * Leaves the process no room for a large answer, and one turn for documents, as a small heap may.
 */
public final class Scarcity implements AutoCloseable {
  private final List<Budget.Share> held;

  public Scarcity() {
    Budget.Share last = Load.DOCUMENT.awaitTurn();
    long others = Math.max(1, Runtime.getRuntime().maxMemory() >> 28) - 1;
    held = new ArrayList<>(List.of(Load.ANSWERS.take(Long.MAX_VALUE)));
    while (held.size() <= others) {
      held.add(Load.DOCUMENT.awaitTurn());
    }
    last.close();
  }

  @Override
  public void close() {
    held.forEach(Budget.Share::close);
  }
}
