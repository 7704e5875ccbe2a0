package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.wire.Fragment;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles items and parts that come in fragments, over any number of links. It is a bounded
 * cache in memory, and vouches for nothing: what it returns is checked like anything else.
 *
 * @param <K> tells the transfers apart
 */
public final class Fragments<K> {
  /** The size of a fragment. Anything up to this is sent whole. */
  public static final int BYTES = 16 * 1024;

  static final int MAX_HELD_BYTES = 16 * 1024 * 1024;

  /** The one that has waited longest for its next fragment comes first. */
  private final Map<K, ByteBuffer> begun = new LinkedHashMap<>();

  private int heldBytes;

  /** The fragment that starts at an offset, or at zero if the body has no such offset. */
  public static Fragment.Builder cut(Hash id, byte[] body, int offset) {
    int from = offset >= 0 && offset < body.length ? offset : 0;
    return Fragment.newBuilder()
        .setId(Wire.bytes(id))
        .setTotal(body.length)
        .setOffset(from)
        .setData(ByteString.copyFrom(body, from, Math.min(BYTES, body.length - from)));
  }

  /** The offset that follows a fragment. */
  public static int end(Fragment fragment) {
    return fragment.getOffset() + fragment.getData().size();
  }

  public boolean isEmpty() {
    return begun.isEmpty();
  }

  /** Where the sender should go on from. */
  public int offset(K key) {
    ByteBuffer start = begun.get(key);
    return start == null ? 0 : start.position();
  }

  /** Returns the whole, once it is here. A fragment that would leave a gap is ignored. */
  public byte @Nullable [] add(K key, Fragment fragment) {
    int total = fragment.getTotal();
    check(
        total > BYTES
            && total <= Item.MAX_REDACTED_BYTES
            && fragment.getOffset() >= 0
            && fragment.getOffset() <= total - fragment.getData().size(),
        "a fragment is malformed");
    ByteBuffer whole = remove(key);
    if (whole == null || whole.capacity() != total) {
      if (fragment.getOffset() > 0) {
        return null;
      }
      whole = ByteBuffer.allocate(total);
    }
    int known = whole.position() - fragment.getOffset();
    if (known >= 0 && known < fragment.getData().size()) {
      fragment.getData().substring(known).copyTo(whole);
    }
    if (!whole.hasRemaining()) {
      return whole.array();
    }
    begun.put(key, whole);
    heldBytes += total;
    while (heldBytes > MAX_HELD_BYTES) {
      remove(begun.keySet().iterator().next());
    }
    return null;
  }

  private @Nullable ByteBuffer remove(K key) {
    ByteBuffer removed = begun.remove(key);
    heldBytes -= removed == null ? 0 : removed.capacity();
    return removed;
  }
}
