package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Notices which documents have grown by about two thousand changes, across syncs and restarts.
 *
 * <p>An exact count would cost a write for every document that a sync touches. Change ids are
 * hashes, so counting only those that start with a zero byte samples one change in 256. A missed
 * sample merely puts a snapshot off.
 */
final class Growth {
  /** Twice what makes a snapshot due, so that chance seldom has a document replayed for nothing. */
  private static final int SAMPLES_PER_UPKEEP = 8;

  private static final int MAX_UNSAVED_DOCUMENTS = 4096;

  private final Engine engine;
  private final Map<Address, Integer> unsaved = new LinkedHashMap<>();

  Growth(Engine engine) {
    this.engine = engine;
  }

  /** Costs no I/O, since a sync waits for it. */
  void arrived(Bundle bundle) {
    for (Topic document : bundle.sampledDocuments()) {
      unsaved.merge(new Address(bundle.space(), document), 1, Integer::sum);
    }
  }

  boolean hasSamples() {
    return !unsaved.isEmpty();
  }

  /** Whether a long sync has sampled so many documents that their counts should be saved. */
  boolean isFull() {
    return unsaved.size() >= MAX_UNSAVED_DOCUMENTS;
  }

  /** The space's documents that were ever sampled, which nearly all long ones were. */
  List<Address> sampled(Hash space) {
    return Address.scan(engine, PrivateRow.GROWTH, space);
  }

  void forget(Hash space) {
    unsaved.keySet().removeIf(document -> document.space().equals(space));
  }

  /**
   * Returns the documents that have grown enough, and starts their counts again.
   *
   * @param isWatched the documents for which a single sample is enough
   */
  List<Address> takeGrown(Predicate<Address> isWatched) {
    List<Address> grown = new ArrayList<>();
    Batch batch = Batch.recomputable();
    unsaved.forEach(
        (document, fresh) -> {
          byte[] key = document.key(PrivateRow.GROWTH);
          byte[] row = engine.get(PRIVATE, key);
          long samples = fresh + (row == null ? 0 : new Decoder(row).varint());
          if (samples >= SAMPLES_PER_UPKEEP || isWatched.test(document)) {
            grown.add(document);
            samples = 0;
          }
          batch.put(PRIVATE, key, new Encoder().varint(samples).toBytes());
        });
    if (!unsaved.isEmpty()) {
      engine.write(batch);
      unsaved.clear();
    }
    return grown;
  }
}
