package org.blindrelay.gateway;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReplyBody;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/**
 * Popular parts, which replicas send once to this gateway and then only name. It fills them into
 * replies, and answers no request itself. So a replica still decides who may read a part, and
 * whether it has been erased. See journal/notice-board.md.
 *
 * <p>The oldest leaves first, so one age tells a replica all that is here.
 */
final class PartCache {
  /** It bounds how long an erased part stays in memory. */
  static final int MAX_AGE_MILLIS = 10 * 60_000;

  private static final int ENTRY_BYTES = 200;

  private record Entry(ByteString bytes, long at) {}

  private final Loop loop;
  private final NodeEvents events;
  private final long maxBytes;
  private final Map<Hash, Entry> entries = new LinkedHashMap<>();
  private long completeSince;
  private long bytes;
  private boolean expiryDue;

  PartCache(Loop loop, NodeEvents events, long maxBytes) {
    this.loop = loop;
    this.events = events;
    this.maxBytes = maxBytes;
    this.completeSince = loop.nowMillis();
  }

  /**
   * How far back it has all that it was told to keep. It halves that time, so that those parts are
   * still here when the reply comes.
   */
  int keptMillis() {
    return (int) (Math.min(loop.nowMillis() - completeSince, MAX_AGE_MILLIS) / 2);
  }

  /**
   * Turns a node's cached objects into what the device gets. A part that is not here is left out of
   * a stream, so the device asks for it, and has a Get refused, so it asks elsewhere. Throws {@link
   * FormatException} if they are malformed.
   */
  ReplyBody fill(ReplyBody cached) {
    Objects sent = ReplyFields.objects(cached);
    Objects.Builder filled = sent.toBuilder().clearCached();
    for (Objects.Cached part : sent.getCachedList()) {
      int at = part.getPosition();
      int count = part.getIsBody() ? sent.getBodiesCount() : sent.getPartsCount();
      check(at >= 0 && at < count, "a cached part has no place");
      if (!part.getIsBody()) {
        filled.setParts(at, keepOrFind(part.getId(), sent.getParts(at)));
        continue;
      }
      ByteString body = keepOrFind(part.getId(), sent.getBodies(at).getEncoded());
      if (body.isEmpty()) {
        return new ReplyBody.Built(
            Frame.BodyCase.REFUSAL, Wire.busy("the gateway has lost a part", 0).getRefusal());
      }
      filled.setBodies(at, sent.getBodies(at).toBuilder().setEncoded(body));
    }
    return new ReplyBody.Built(Frame.BodyCase.OBJECTS, filled.build());
  }

  private ByteString keepOrFind(ByteString id, ByteString sent) {
    if (!sent.isEmpty()) {
      keep(sent.toByteArray());
      return sent;
    }
    Entry entry = entries.get(Wire.hash(id));
    if (entry == null) {
      events.measured(Measure.PART_CACHE_MISSES, 1);
      completeSince = loop.nowMillis(); // A reply was lost, so replicas must send all afresh.
      return ByteString.EMPTY;
    }
    events.measured(Measure.PART_CACHE_BYTES, entry.bytes.size());
    return entry.bytes;
  }

  /** Under its own hash, so that one replica's damaged copy never stands in for another's. */
  private void keep(byte[] part) {
    Hash id = Part.idOf(part);
    if (entries.remove(id) == null) {
      bytes += part.length + ENTRY_BYTES;
    }
    entries.put(id, new Entry(Wire.bytes(part), loop.nowMillis()));
    evict();
  }

  private void evict() {
    long now = loop.nowMillis();
    for (Iterator<Entry> all = entries.values().iterator(); all.hasNext(); all.remove()) {
      Entry oldest = all.next();
      if (bytes <= maxBytes && now - oldest.at < MAX_AGE_MILLIS) {
        evictIn(oldest.at + MAX_AGE_MILLIS - now);
        return;
      }
      bytes -= oldest.bytes.size() + ENTRY_BYTES;
      completeSince = Math.max(completeSince, oldest.at);
    }
  }

  private void evictIn(long millis) {
    if (!expiryDue) {
      expiryDue = true;
      loop.after(
          millis,
          () -> {
            expiryDue = false;
            evict();
          });
    }
  }
}
