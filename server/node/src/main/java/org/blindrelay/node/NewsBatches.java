package org.blindrelay.node;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.News;

/** Packs what a node's replicas announce on one beat into one frame for each peer. */
final class NewsBatches {
  /** By then every shard has spoken, and the gateways' own copies of those items have landed. */
  private static final int HOLD_MILLIS = 500;

  private static final int MAX_BYTES = Link.MAX_FRAME_BYTES / 2;

  private static final class Batch {
    final News.Builder news = News.newBuilder();
    int bytes;
  }

  private final Loop loop;
  private final BiConsumer<Integer, Frame.Builder> send;
  private final Map<Integer, Batch> open = new TreeMap<>();

  NewsBatches(Loop loop, BiConsumer<Integer, Frame.Builder> send) {
    this.loop = loop;
    this.send = send;
  }

  /** Call it from the loop. */
  void add(int node, Frame growth) {
    Batch batch = open.get(node);
    if (batch == null || batch.bytes > MAX_BYTES) {
      batch = begin(node);
    }
    batch.news.addPartitions(growth);
    batch.bytes += growth.getSerializedSize();
  }

  private Batch begin(int node) {
    Batch batch = new Batch();
    open.put(node, batch);
    loop.after(
        HOLD_MILLIS,
        () -> {
          open.remove(node, batch);
          send.accept(node, Frame.newBuilder().setNews(batch.news));
        });
    return batch;
  }
}
