package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Arrays;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.edit.DeadValueFilter;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Remembers that a document outgrew the heap, so that no call fills the memory to find that again.
 * A larger heap, a removal that may hold what was written, or an edit that may have shrunk it, is
 * worth another try.
 */
final class Oversize {
  private Oversize() {}

  static boolean isKnown(DocumentSource source) {
    byte[] row = engine(source).getUnlessDamaged(PRIVATE, key(source));
    if (row == null) {
      return false;
    }
    Decoder in = new Decoder(row);
    if (in.varint() >= Footprint.LIMIT
        && Arrays.equals(in.bytes(), source.accessVersion())
        && in.remaining() > 0) {
      long position = in.varint();
      if (!mayHaveShrunk(source, position)) {
        if (!source.store().positions(source.address.topic(), position, 1).isEmpty()) {
          note(source);
        }
        return true;
      }
    }
    write(source, Batch.recomputable().delete(PRIVATE, key(source)));
    return false;
  }

  /** Whether a bundle after that position of the log removes or overwrites anything. */
  static boolean mayHaveShrunk(DocumentSource source, long after) {
    boolean[] found = {false};
    source.visit(
        after,
        (bundle, slice) -> {
          found[0] =
              slice != null
                  && source.keys.decryptKnown(slice.changes(), false).stream()
                      .anyMatch(DeadValueFilter::mayShrink);
          return !found[0];
        });
    return found[0];
  }

  static void note(DocumentSource source) {
    byte[] row =
        new Encoder()
            .varint(Footprint.LIMIT)
            .bytes(source.accessVersion())
            .varint(source.store().end().position())
            .toBytes();
    write(source, Batch.recomputable().put(PRIVATE, key(source), row));
  }

  private static void write(DocumentSource source, Batch batch) {
    if (engine(source).hasRoom()) {
      engine(source).write(batch);
    }
  }

  private static byte[] key(DocumentSource source) {
    return source.address.key(PrivateRow.OVERSIZE);
  }

  private static Engine engine(DocumentSource source) {
    return source.shared.verifiedStore().store().engine();
  }
}
