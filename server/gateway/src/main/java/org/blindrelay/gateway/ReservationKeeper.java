package org.blindrelay.gateway;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;

/**
 * Renews what one device has reserved at replicas, for as long as its upload moves. On a thin link
 * one frame may take a minute, and a replica sees only whole frames of its own spaces.
 */
final class ReservationKeeper {
  private static final int GAP_MILLIS = 2000;

  /** As many as a device uploads to at once. */
  private static final int MAX_SPACES = 128;

  /** More than a sign of life. */
  private static final int MIN_PARTIAL_FRAME_BYTES = 256;

  private record Place(int node, long epoch) {}

  private final Link link;
  private final Loop loop;
  private final ObjIntConsumer<Frame.Builder> send;
  private final Map<ByteString, Place> reserved = new LruMap<>(MAX_SPACES);
  private long bytesSeen;
  private long dueAt;
  private boolean hasMoved;

  ReservationKeeper(Link link, Loop loop, ObjIntConsumer<Frame.Builder> send) {
    this.link = link;
    this.loop = loop;
    this.send = send;
  }

  /** A frame has come from the device. */
  void received(Frame frame) {
    bytesSeen = link.bytesReceived();
    hasMoved |= frame.hasPut() && (!frame.getPut().getQuery() || frame.getPut().getRenews());
    if (frame.getRelease().getIdle()) {
      reserved.clear();
    }
  }

  /** A query that reserves has gone to a node. */
  void reserving(int node, Put query) {
    dueAt = reserved.isEmpty() ? loop.nowMillis() + GAP_MILLIS : dueAt;
    // A copy, since the field keeps its whole frame in memory.
    reserved.put(
        ByteString.copyFrom(query.getSpace().toByteArray()), new Place(node, query.getEpoch()));
  }

  /** Call it often. */
  void renewIfDue() {
    if (reserved.isEmpty() || loop.nowMillis() < dueAt) {
      return;
    }
    if (hasMoved || link.bytesReceived() - bytesSeen > MIN_PARTIAL_FRAME_BYTES) {
      hasMoved = false;
      bytesSeen = link.bytesReceived();
      dueAt = loop.nowMillis() + GAP_MILLIS;
      reserved.forEach(this::renew);
    }
  }

  private void renew(ByteString space, Place place) {
    Put.Builder query = Put.newBuilder().setSpace(space).setEpoch(place.epoch).setQuery(true);
    send.accept(Frame.newBuilder().setPut(query.setRenews(true)), place.node);
  }
}
