package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.blindrelay.reconcile.Loop;

/**
 * The uploads that a slow shard has put off, since two other replicas ack them. They run one at a
 * time, each behind all else that has arrived. Those of one space keep their order.
 */
final class SpareCopies {
  private final Loop loop;
  private final Map<ByteString, Queue<Runnable>> bySpace = new LinkedHashMap<>();
  private boolean due;

  SpareCopies(Loop loop) {
    this.loop = loop;
  }

  void add(ByteString space, Runnable upload) {
    bySpace.computeIfAbsent(space, unused -> new ArrayDeque<>()).add(upload);
    runSoon();
  }

  /** Call it before any other upload to the space, which may need their items. */
  void runAllOf(ByteString space) {
    Queue<Runnable> uploads = bySpace.isEmpty() ? null : bySpace.remove(space);
    if (uploads != null) {
      uploads.forEach(Runnable::run);
    }
  }

  private void runSoon() {
    if (!due && !bySpace.isEmpty()) {
      due = true;
      loop.execute(this::runOne);
    }
  }

  private void runOne() {
    due = false;
    Iterator<Queue<Runnable>> spaces = bySpace.values().iterator();
    if (spaces.hasNext()) {
      Queue<Runnable> uploads = spaces.next();
      Runnable first = uploads.remove();
      if (uploads.isEmpty()) {
        spaces.remove();
      }
      first.run();
      runSoon();
    }
  }
}
