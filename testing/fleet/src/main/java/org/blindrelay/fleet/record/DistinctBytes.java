package org.blindrelay.fleet.record;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/**
 * The bundles and photos that had to cross one ship's links in its first syncs. Each counts once,
 * for the device that reported it first, however often it was moved. Thread-safe.
 */
public final class DistinctBytes {
  /** One device's part. Those of the devices on a link add up to what the link had to carry. */
  public record Part(long up, long down) {
    public static final Part NONE = new Part(0, 0);
  }

  private record Move(int device, long bytes) {}

  /** An item on one link. */
  private record Key(int link, long item) {}

  private final boolean oneLink;
  private final Map<Long, Move> uploads = new HashMap<>();
  private final Map<Key, Move> downloads = new HashMap<>();
  private final Set<Key> aboard = new HashSet<>();

  /** Takes whether the devices share one link, or have one each. */
  public DistinctBytes(boolean oneLink) {
    this.oneLink = oneLink;
  }

  public synchronized void acked(int device, long item, long bytes) {
    uploads.putIfAbsent(item, new Move(device, bytes));
    aboard.add(key(device, item));
  }

  public synchronized void stored(int device, long item, long bytes) {
    downloads.putIfAbsent(key(device, item), new Move(device, bytes));
  }

  /** Ask once all have synced: what a later shipmate brought need not have been downloaded. */
  public synchronized Part of(int device) {
    return new Part(
        uploads.values().stream().filter(up -> up.device == device).mapToLong(Move::bytes).sum(),
        downloads.entrySet().stream()
            .filter(down -> down.getValue().device == device && !aboard.contains(down.getKey()))
            .mapToLong(down -> down.getValue().bytes)
            .sum());
  }

  private Key key(int device, long item) {
    return new Key(oneLink ? -1 : device, item);
  }

  /** The bytes of a bundle, or of a photo with its header. */
  public static long size(Item item) {
    return item.encoded().length
        + (item instanceof AttachmentHeader photo ? photo.contentBytes() : 0L);
  }
}
