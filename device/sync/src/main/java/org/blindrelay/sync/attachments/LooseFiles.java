package org.blindrelay.sync.attachments;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.LOOSE_FILE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PartUses;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.attachments.AttachmentIndex.State;

/**
 * Files that were downloaded from the cluster, and that no stored item names, as in a freed space.
 * Each has a row whose id is its content's, so that the budget covers it.
 */
final class LooseFiles {
  private record File(Row row, List<Hash> roots) {}

  private final VerifiedStore verifiedStore;
  private final AttachmentIndex index;
  private final Engine engine;

  LooseFiles(VerifiedStore verifiedStore, AttachmentIndex index) {
    this.verifiedStore = verifiedStore;
    this.index = index;
    this.engine = verifiedStore.store().engine();
  }

  static boolean includes(Row row) {
    return row.id().equals(row.content());
  }

  /** Returns false if an item names the file. All parts but the last count as full ones. */
  boolean add(Hash space, Topic document, List<Hash> roots) {
    if (isNamed(space, document, roots)) {
      return false;
    }
    List<Hash> parts = verifiedStore.reachableParts(space, roots);
    byte[] last = verifiedStore.store().space(space).part(parts.get(parts.size() - 1));
    Batch batch = new Batch();
    Encoder value = new Encoder().varint(index.nextArrival(batch));
    value.varint((parts.size() - 1L) * Part.MAX_BYTES + (last == null ? 0 : last.length));
    byte[] key = LOOSE_FILE.key(space, document, AttachmentIndex.contentOf(roots));
    engine.write(batch.put(PRIVATE, key, value.ids(roots).toBytes()));
    return true;
  }

  boolean has(Hash space, Topic document, List<Hash> roots) {
    byte[] key = LOOSE_FILE.key(space, document, AttachmentIndex.contentOf(roots));
    return engine.get(PRIVATE, key) != null;
  }

  List<Row> rows() {
    List<Row> rows = new ArrayList<>();
    files().stream().filter(file -> !isNamed(file)).forEach(file -> rows.add(file.row));
    return rows;
  }

  /** Leaves to their items the files for which one has come. */
  void forgetNamed() {
    files().stream().filter(this::isNamed).forEach(file -> forget(file.row));
  }

  void evict(Row row) {
    File file = decode(key(row), requireNonNull(engine.get(PRIVATE, key(row))));
    verifiedStore
        .reachableParts(row.space(), file.roots)
        .forEach(new PartUses(verifiedStore.store(), row.space())::drop);
    forget(row);
  }

  private void forget(Row row) {
    engine.write(new Batch().delete(PRIVATE, key(row)));
  }

  private boolean isNamed(File file) {
    return isNamed(file.row.space(), file.row.document(), file.roots);
  }

  /** A bundle from before 0.4.0 names its files itself. */
  private boolean isNamed(Hash space, Topic document, List<Hash> roots) {
    Hash content = AttachmentIndex.contentOf(roots);
    return index.rows(space, document).stream().anyMatch(row -> row.content().equals(content))
        || verifiedStore.store().space(space).positions(document, 0, Integer.MAX_VALUE).stream()
            .map(position -> verifiedStore.item(space, position))
            .anyMatch(item -> item == null || !Collections.disjoint(item.parts(), roots));
  }

  private List<File> files() {
    List<File> files = new ArrayList<>();
    engine.scan(PRIVATE, LOOSE_FILE.key(), (key, value) -> files.add(decode(key, value)));
    return files;
  }

  private static File decode(byte[] key, byte[] value) {
    Decoder ids = LOOSE_FILE.parse(key);
    Hash space = ids.hash();
    Topic document = ids.topic();
    Hash content = ids.hash();
    Decoder in = new Decoder(value);
    long arrival = in.varint();
    int bytes = in.varint(Integer.MAX_VALUE);
    return new File(
        new Row(space, document, content, State.HELD, arrival, bytes, false, content), in.hashes());
  }

  private static byte[] key(Row row) {
    return LOOSE_FILE.key(row.space(), row.document(), row.content());
  }
}
