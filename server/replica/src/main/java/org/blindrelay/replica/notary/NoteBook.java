package org.blindrelay.replica.notary;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.Keys;
import org.blindrelay.store.StoreException;
import org.blindrelay.wire.NoteReply;
import org.blindrelay.wire.NoteRequest;
import org.blindrelay.wire.NotedRow;

/** A node's {@link Notary} for each other node, kept in its store. Thread-safe. */
public final class NoteBook {
  private static final byte[] PREFIX = {'N', 'n'};

  private final Engine engine;
  private final Consumer<Runnable> afterFsync;
  private final Map<Integer, Notary> notaries = new TreeMap<>();
  private long written;
  private long durable;

  /** {@code afterFsync} runs a task once all that is written by now is durable. */
  public NoteBook(Engine engine, Consumer<Runnable> afterFsync) {
    this.engine = engine;
    this.afterFsync = afterFsync;
    // The last process may have been killed before its fsync.
    this.written = 1;
    engine.scan(
        Table.PRIVATE,
        PREFIX,
        Keys.after(PREFIX),
        (key, row) -> {
          Decoder in = new Decoder(key);
          in.raw(PREFIX.length);
          notaries.put(in.varint(Integer.MAX_VALUE), new Notary(parse(row)));
          return true;
        });
  }

  private static NotedRow parse(byte[] row) {
    try {
      return NotedRow.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new StoreException("a note of another node's watermark is damaged", e);
    }
  }

  /** The store has gone back, and the notes with it. */
  public synchronized void doubt() {
    notaries.forEach(
        (node, notary) -> {
          notary.doubt();
          write(node, notary.row());
        });
  }

  public synchronized void answer(int node, NoteRequest request, Consumer<NoteReply> send) {
    Notary notary =
        notaries.computeIfAbsent(node, unused -> new Notary(NotedRow.getDefaultInstance()));
    NotedRow before = notary.row();
    NoteReply reply = notary.answer(request);
    NotedRow after = notary.row();
    if (!after.equals(before)) {
      write(node, after);
    }
    long needed = written;
    if (needed == durable) {
      send.accept(reply);
    } else {
      afterFsync.accept(
          () -> {
            synced(needed);
            send.accept(reply);
          });
    }
  }

  private synchronized void synced(long count) {
    durable = Math.max(durable, count);
  }

  private void write(int node, NotedRow row) {
    written++;
    byte[] key = new Encoder().raw(PREFIX).varint(node).toBytes();
    engine.write(new Batch().put(Table.PRIVATE, key, row.toByteArray()));
  }
}
