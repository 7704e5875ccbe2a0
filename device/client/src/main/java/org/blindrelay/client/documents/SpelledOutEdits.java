package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.LEFTOVERS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * What salvages have left to enter by hand in one document. It stays in the store, so that a report
 * which nobody read loses nothing.
 */
public final class SpelledOutEdits {
  static final String AFTER_NAME = ": ";

  private final Engine engine;
  private final byte[] key;
  private final String prefix;

  SpelledOutEdits(Engine engine, Address document, String name) {
    this.engine = engine;
    this.key = LEFTOVERS.key(document.space(), document.topic());
    this.prefix = name + AFTER_NAME;
  }

  /** Those of all documents. */
  public static List<String> all(Engine engine) {
    return under(LEFTOVERS.key(), engine);
  }

  private static List<String> under(byte[] prefix, Engine engine) {
    List<String> lines = new ArrayList<>();
    for (byte[] key : BacklogSalvage.keys(engine, prefix)) {
      for (Decoder in = new Decoder(row(key, engine)); in.remaining() > 0; ) {
        lines.add(in.string());
      }
    }
    return lines;
  }

  private static byte[] row(byte[] key, Engine engine) {
    return Optional.ofNullable(engine.getUnlessDamaged(PRIVATE, key)).orElse(new byte[0]);
  }

  void add(List<String> lines) {
    if (!lines.isEmpty()) {
      Encoder row = new Encoder().raw(row(key, engine));
      lines.forEach(line -> row.string(prefix + line));
      engine.write(new Batch().put(PRIVATE, key, row.toBytes()));
    }
  }

  void addIfNew(String line) {
    if (!under(key, engine).contains(prefix + line)) {
      add(List.of(line));
    }
  }
}
