package org.blindrelay.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Inspector;

/**
 * Keeps asking one node which acked items it has fsynced, and so may have signed for. The answers
 * bind it for as long as it keeps its disk. Thread-safe.
 */
final class Fsynced implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  private final int node;
  private final Inspector inspector;
  private final RecordFile record;
  private final CompletableFuture<Void> watch;
  private volatile Set<Hash> onThisDisk = ConcurrentHashMap.newKeySet();
  private volatile boolean over;

  Fsynced(int node, Inspector inspector, RecordFile record) {
    this.node = node;
    this.inspector = inspector;
    this.record = record;
    this.watch = Waiting.inBackground(this::keepAsking);
  }

  /** Call it while the node is down. */
  void diskReplaced() {
    onThisDisk = ConcurrentHashMap.newKeySet();
  }

  Set<Hash> items() {
    return new HashSet<>(onThisDisk);
  }

  private void keepAsking() {
    while (!over) {
      record.events(Founded.class).stream()
          .filter(space -> space.replicas().contains(node))
          .forEach(this::ask);
      Waiting.sleep(POLL);
    }
  }

  private void ask(Founded space) {
    Set<Hash> known = onThisDisk;
    List<Hash> news = new ArrayList<>(Audit.acked(record, space, record.now()));
    news.removeIf(known::contains);
    try {
      news.removeAll(new HashSet<>(inspector.missing(Hash.fromHex(space.id()), news)));
    } catch (BlindrelayException silent) {
      return;
    }
    known.addAll(news);
  }

  @Override
  public void close() {
    over = true;
    watch.join();
    inspector.close();
  }
}
