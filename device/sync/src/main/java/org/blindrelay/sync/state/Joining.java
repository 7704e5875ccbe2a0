package org.blindrelay.sync.state;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * What a device has been told of a space that it is {@linkplain Coverage#isJoining joining}: which
 * documents there are, and how long the log is. Make one for each use, inside a transaction.
 */
public final class Joining {
  private final Engine engine;
  private final Hash space;

  /** By replica, the place up to which the documents that are {@link Ahead} have its changes. */
  private final Map<PublicKey, Cursor> cursors = new TreeMap<>();

  private boolean knowsAllDocuments;
  private long length;

  public Joining(Engine engine, Hash space) {
    this.engine = engine;
    this.space = space;
    byte[] row = engine.get(PRIVATE, PrivateRow.JOINING.key(space));
    if (row != null) {
      Decoder in = new Decoder(row);
      knowsAllDocuments = in.u8() == 1;
      length = in.varint();
      while (in.remaining() > 0) {
        cursors.put(in.publicKey(), Cursor.decode(in));
      }
    }
  }

  /** Whether the cluster may have had a document when it was last asked. */
  public boolean mayHave(Topic document) {
    return !knowsAllDocuments || has(document);
  }

  /** Whether it has said so. */
  public boolean has(Topic document) {
    return engine.get(PRIVATE, key(document)) != null;
  }

  public boolean knowsAllDocuments() {
    return knowsAllDocuments;
  }

  public void setKnowsAllDocuments(boolean knows) {
    knowsAllDocuments = knows;
    save();
  }

  public void add(List<Topic> documents) {
    Batch batch = new Batch();
    documents.forEach(document -> batch.put(PRIVATE, key(document), new byte[0]));
    engine.write(batch);
  }

  /** How many items the space had. */
  public long length() {
    return length;
  }

  public void setLength(long items) {
    if (length != items) {
      length = items;
      save();
    }
  }

  public @Nullable Cursor cursor(PublicKey replica) {
    return cursors.get(replica);
  }

  /** Differs once a sync has moved any cursor. */
  public Map<PublicKey, Cursor> cursors() {
    return new TreeMap<>(cursors);
  }

  public void advance(Map<PublicKey, Cursor> reached) {
    cursors.putAll(reached);
    save();
  }

  /**
   * Whether the device has some of each document that the cluster has named. If that has not named
   * all, the log must be as long as the cluster's too.
   */
  boolean isMetBy(VerifiedStore verifiedStore, Ahead ahead) {
    SpaceStore log = verifiedStore.store().space(space);
    ErasureIndex erasures = verifiedStore.access(space).erasures();
    boolean[] isMet = {knowsAllDocuments || log.end().position() >= length};
    engine.scan(
        PRIVATE,
        PrivateRow.JOINING_DOCUMENT.key(space),
        (key, value) -> {
          Decoder in = PrivateRow.JOINING_DOCUMENT.parse(key);
          in.hash();
          Topic document = in.topic();
          isMet[0] &=
              !log.positions(document, 0, 1).isEmpty()
                  || ahead.find(space, document) != null
                  || erasures.isErased(document)
                  || SnapshotIndex.isSnapshotTopic(document);
          return isMet[0];
        });
    return isMet[0];
  }

  static void forget(Engine engine, Hash space) {
    engine.write(new Batch().delete(PRIVATE, PrivateRow.JOINING.key(space)));
    Deletion.inPages(engine, PRIVATE, PrivateRow.JOINING_DOCUMENT.key(space));
  }

  private void save() {
    Encoder row = new Encoder().u8(knowsAllDocuments ? 1 : 0).varint(length);
    cursors.forEach((replica, cursor) -> cursor.encode(row.id(replica)));
    engine.write(new Batch().put(PRIVATE, PrivateRow.JOINING.key(space), row.toBytes()));
  }

  private byte[] key(Topic document) {
    return PrivateRow.JOINING_DOCUMENT.key(space, document);
  }
}
