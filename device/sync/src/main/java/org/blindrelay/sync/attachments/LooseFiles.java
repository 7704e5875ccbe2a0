package org.blindrelay.sync.attachments;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.LOOSE_FILE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.PartUses;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.attachments.AttachmentIndex.State;
import org.blindrelay.sync.revocation.Restores;
import org.jspecify.annotations.Nullable;

/**
 * Files that were downloaded from the cluster, and that no stored item names, as in a freed space.
 * Each has a row whose id is its content's, so that the budget covers it. No sync can offer one, so
 * it counts as saved only for as long as the generation lasts from which it came.
 */
final class LooseFiles {
  private record File(Row row, List<Hash> roots, Hash generation) {}

  private final VerifiedStore verifiedStore;
  private final AttachmentIndex index;
  private final Engine engine;
  private final Supplier<@Nullable ClusterMap> cluster;

  LooseFiles(
      VerifiedStore verifiedStore, AttachmentIndex index, Supplier<@Nullable ClusterMap> cluster) {
    this.cluster = cluster;
    this.verifiedStore = verifiedStore;
    this.index = index;
    this.engine = verifiedStore.store().engine();
  }

  static boolean includes(Row row) {
    return row.id().equals(row.content());
  }

  /** Returns false if an item names the file. */
  boolean add(Hash space, Topic document, List<Hash> roots, Hash generation) {
    if (isNamed(space, document, roots)) {
      return false;
    }
    Batch batch = new Batch();
    Encoder value = new Encoder().varint(index.nextArrival(batch));
    value.varint(AttachmentIndex.sizeOf(verifiedStore, space, roots));
    byte[] key = LOOSE_FILE.key(space, document, AttachmentIndex.contentOf(roots));
    engine.write(batch.put(PRIVATE, key, value.ids(roots).id(generation).toBytes()));
    return true;
  }

  boolean has(Hash space, Topic document, List<Hash> roots) {
    byte[] key = LOOSE_FILE.key(space, document, AttachmentIndex.contentOf(roots));
    return engine.get(PRIVATE, key) != null;
  }

  List<Row> rows() {
    return rows(LOOSE_FILE.key(), file -> true);
  }

  /** Those that may be the last copy. */
  List<Row> unsaved(Hash space) {
    return rows(
        LOOSE_FILE.key(space),
        file -> !new Restores(engine).isPresent(file.generation, cluster.get()));
  }

  private List<Row> rows(byte[] prefix, Predicate<File> test) {
    return files(prefix).stream()
        .filter(file -> test.test(file) && !isNamed(file))
        .map(File::row)
        .collect(toList());
  }

  /** Leaves to their items the files for which one has come. */
  void forgetNamed() {
    files(LOOSE_FILE.key()).stream().filter(this::isNamed).forEach(file -> forget(file.row));
  }

  Set<Hash> spaces() {
    Set<Hash> spaces = new LinkedHashSet<>();
    byte[] all = LOOSE_FILE.key();
    engine.scanKeys(
        PRIVATE,
        all,
        Keys.after(all),
        key -> {
          spaces.add(LOOSE_FILE.parse(key).hash());
          return true;
        });
    return spaces;
  }

  List<Hash> roots(Row row) {
    return decode(key(row), requireNonNull(engine.get(PRIVATE, key(row)))).roots;
  }

  void evict(Row row) {
    verifiedStore
        .reachableParts(row.space(), roots(row))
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
  boolean isNamed(Hash space, Topic document, List<Hash> roots) {
    Hash content = AttachmentIndex.contentOf(roots);
    return index.rows(space, document).stream().anyMatch(row -> row.content().equals(content))
        || verifiedStore.store().space(space).positions(document, 0, Integer.MAX_VALUE).stream()
            .map(position -> verifiedStore.item(space, position))
            .anyMatch(item -> item == null || !Collections.disjoint(item.parts(), roots));
  }

  private List<File> files(byte[] prefix) {
    List<File> files = new ArrayList<>();
    engine.scan(PRIVATE, prefix, (key, value) -> files.add(decode(key, value)));
    return files;
  }

  private File decode(byte[] key, byte[] value) {
    Decoder ids = LOOSE_FILE.parse(key);
    Hash space = ids.hash();
    Topic document = ids.topic();
    Hash content = ids.hash();
    Decoder in = new Decoder(value);
    long arrival = in.varint();
    int bytes = in.varint(Integer.MAX_VALUE);
    return new File(
        new Row(space, document, content, State.HELD, arrival, bytes, false, content),
        in.hashes(),
        in.remaining() > 0 ? in.hash() : new Restores(engine).firstGeneration(cluster.get()));
  }

  private static byte[] key(Row row) {
    return LOOSE_FILE.key(row.space(), row.document(), row.content());
  }
}
