package org.blindrelay.app.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.blindrelay.client.SyncListener;

/** Hears the background sync, and keeps its latest warnings for the user to see. */
final class SyncWatcher implements SyncListener {
  private static final int MAX_WARNINGS = 10;

  private final Deque<String> warnings = new ArrayDeque<>();

  @Override
  public synchronized void warning(String message) {
    warnings.remove(message);
    warnings.addLast(message);
    if (warnings.size() > MAX_WARNINGS) {
      warnings.removeFirst();
    }
  }

  synchronized List<String> warnings() {
    return List.copyOf(warnings);
  }
}
