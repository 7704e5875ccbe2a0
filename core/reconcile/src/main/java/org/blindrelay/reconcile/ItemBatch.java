package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Items and parts for one reader, cut into frames small enough that a dropped link loses little.
 */
final class ItemBatch {
  static final int MAX_IDS = 512;

  /** A bundle with more parts than this does not bring them along. */
  static final int MAX_RIDING_PARTS = 16;

  private static final int FRAME_BYTES = 64 * 1024;
  static final int MAX_BYTES = 4 * 1024 * 1024;

  /** Of one item, with its parts. */
  static final int MAX_WEIGHT = Item.MAX_BYTES + MAX_RIDING_PARTS * Part.MAX_BYTES;

  static final int MAX_STREAM_BYTES = MAX_BYTES - MAX_WEIGHT;

  /** In place of a part that the gateway fills in. */
  private static final byte[] LEFT_OUT = {};

  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final boolean recheck;
  private final boolean withParts;
  private final List<Objects> frames = new ArrayList<>();
  private Objects.Builder frame = Objects.newBuilder();
  private boolean ofItems = true;
  private List<Integer> offsets = List.of();
  private PartsElsewhere elsewhere = PartsElsewhere.NONE;
  private GatewayCache cache = GatewayCache.NONE;
  private int frameBytes;
  private int totalBytes;
  private int trailingParts;

  private ItemBatch(VerifiedStore verifiedStore, Hash space, boolean recheck, boolean withParts) {
    this.verifiedStore = verifiedStore;
    this.space = verifiedStore.store().space(space);
    this.recheck = recheck;
    this.withParts = withParts;
  }

  /** The most that fetching an item can move. */
  static int weight(LogEntry entry) {
    boolean bringsParts = rides(entry.partCount()) && !entry.isAttachment();
    return entry.bytes() + (bringsParts ? entry.partCount() * Part.MAX_BYTES : 0);
  }

  private static boolean rides(int partCount) {
    return partCount <= MAX_RIDING_PARTS;
  }

  /** The reply to a Get. */
  static List<Objects> get(
      VerifiedStore verifiedStore,
      Hash space,
      Get request,
      PartsElsewhere elsewhere,
      GatewayCache cache) {
    List<Hash> items = Wire.hashes(request.getItems());
    List<Hash> parts = Wire.hashes(request.getParts());
    check(items.size() + parts.size() <= MAX_IDS, "more than 512 objects were asked for at once");
    ItemBatch itemBatch =
        new ItemBatch(verifiedStore, space, request.getRecheck(), request.getWithParts());
    itemBatch.elsewhere = elsewhere;
    itemBatch.ofItems = parts.isEmpty();
    itemBatch.offsets = request.getOffsetsList();
    if (!request.getRecheck() && itemBatch.offsets.isEmpty()) {
      itemBatch.cache = cache;
    }
    int index = 0;
    for (Hash id : items) {
      itemBatch.add(index++, id, itemBatch.item(id));
    }
    for (Hash id : parts) {
      itemBatch.addAskedPart(index++, id);
    }
    return itemBatch.finish();
  }

  /**
   * The items that follow a listing, which is told of them. It stops at one that does not fit. If
   * all do, and all their attachments too, those come last.
   */
  static List<Objects> stream(
      VerifiedStore verifiedStore,
      Ask ask,
      List<LogEntry> entries,
      int budget,
      Listing.Builder listing,
      GatewayCache cache) {
    ItemBatch itemBatch = new ItemBatch(verifiedStore, Wire.hash(ask.getSpace()), false, true);
    itemBatch.cache = cache;
    Set<Long> held = new HashSet<>(ask.getHeldList());
    List<byte[]> headers = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      LogEntry entry = entries.get(i);
      if (held.isEmpty() || !held.contains(entry.id().longAt(0))) {
        if (!itemBatch.fits(entry, budget - itemBatch.totalBytes)) {
          headers.clear();
          break;
        }
        byte[] body = itemBatch.item(entry.position(), entry.partCount() > 0);
        itemBatch.add(listing.getStreamedCount(), entry.id(), body);
        listing.addStreamed(i);
        if (body != null && entry.isAttachment()) {
          headers.add(body);
        }
      }
    }
    if (ask.getWithAttachments() && !listing.getMore()) {
      itemBatch.addAttachmentsIfAllFit(headers, budget);
    }
    listing.setStreamedBytes(itemBatch.totalBytes);
    return listing.getStreamedCount() == 0 ? List.of() : itemBatch.finish();
  }

  private void addAttachmentsIfAllFit(List<byte[]> headers, int budget) {
    List<Hash> roots = new ArrayList<>();
    long bytes = totalBytes;
    for (int i = 0; i < headers.size() && bytes <= budget; i++) {
      if (parseOrNull(headers.get(i)) instanceof AttachmentHeader header) {
        roots.addAll(header.parts());
        bytes += header.contentBytes();
      }
    }
    if (bytes > budget) {
      return;
    }
    for (Hash id : verifiedStore.reachableParts(space.id(), roots)) {
      if (!addUnaskedPart(id, budget - totalBytes)) {
        return;
      }
      trailingParts++;
    }
  }

  /** Returns false if the part is not here, or does not fit. */
  private boolean addUnaskedPart(Hash id, int room) {
    int cached = cachedBytes(id);
    byte[] body = cached > 0 ? LEFT_OUT : space.part(id);
    if (body == null || cached + body.length > room) {
      return false;
    }
    makeRoom(cached + body.length);
    if (cached > 0 || cache.sending(id, body.length)) {
      frame.addCached(cached(id, frame.getPartsCount()));
    }
    frame.addParts(Wire.bytes(body));
    return true;
  }

  private void addAskedPart(int index, Hash id) {
    int cached = cachedBytes(id);
    byte[] body = cached > 0 ? LEFT_OUT : part(id);
    if (cached > 0) {
      makeRoom(cached);
    }
    add(index, id, body);
    if (cached > 0 || (body != null && cache.sending(id, body.length))) {
      frame.addCached(cached(id, frame.getBodiesCount() - 1).setIsBody(true));
    }
  }

  /** The gateway's copy stands in only for one that this space still holds. */
  private int cachedBytes(Hash part) {
    int bytes = cache.bytesOf(part);
    return bytes > 0 && space.holdsPart(part) ? bytes : 0;
  }

  private static Objects.Cached.Builder cached(Hash part, int position) {
    return Objects.Cached.newBuilder().setId(Wire.bytes(part)).setPosition(position);
  }

  private @Nullable Item parseOrNull(byte[] encoded) {
    try {
      return Item.parseStored(space.id(), encoded);
    } catch (FormatException e) {
      return null; // The reader will reject it, and ask for a recheck.
    }
  }

  /** A weight counts each part as a full one, so where that decides, the parts are measured. */
  private boolean fits(LogEntry entry, int room) {
    int left = room - entry.bytes();
    byte[] encoded = left >= 0 && weight(entry) > room ? space.bodyToSend(entry.position()) : null;
    List<Hash> parts = encoded == null ? List.of() : ridingParts(encoded);
    for (int i = 0; i < parts.size() && left >= 0; i++) {
      byte[] body = space.part(parts.get(i));
      left -= body == null ? 0 : body.length;
    }
    return left >= 0;
  }

  private List<Objects> finish() {
    endFrame();
    if (trailingParts > 0) {
      frames.replaceAll(each -> each.toBuilder().setTrailingParts(trailingParts).build());
    }
    return frames;
  }

  private void endFrame() {
    frames.add((ofItems ? frame.setItemsOf(Wire.bytes(space.id())) : frame).build());
  }

  /**
   * A reader that asks again for a damaged item may be about to give it up, so it is read again.
   */
  private byte @Nullable [] item(Hash id) {
    verifiedStore.mendFromOwnCopy(new Store.Damage(space.id(), id, false));
    long position = space.position(id);
    return position == 0 || (recheck && verifiedStore.recheckedItem(space.id(), position) == null)
        ? null
        : item(position, withParts);
  }

  private byte @Nullable [] item(long position, boolean partsToo) {
    byte[] encoded = space.bodyToSend(position);
    if (encoded != null && partsToo) {
      for (Hash part : ridingParts(encoded)) {
        addUnaskedPart(part, Integer.MAX_VALUE);
      }
    }
    return encoded;
  }

  /** Reads only the header: the reader verifies the rest. */
  private List<Hash> ridingParts(byte[] encoded) {
    try {
      List<Hash> parts =
          Bundle.isBundle(encoded) ? BundleHeader.ofStored(space.id(), encoded).parts() : List.of();
      return rides(parts.size()) ? parts : List.of();
    } catch (FormatException e) {
      return List.of(); // The reader will reject it, and ask for a recheck.
    }
  }

  private byte @Nullable [] part(Hash id) {
    byte[] body = space.part(id);
    if (body != null && recheck && !Part.isEncodingOf(id, body)) {
      space.markPartDamaged(id);
      return null;
    }
    return body == null ? elsewhere.bytes(id) : body;
  }

  private void add(int index, Hash id, byte @Nullable [] encoded) {
    if (encoded != null && encoded.length > Fragments.BYTES && index < offsets.size()) {
      addFragments(index, id, encoded);
      return;
    }
    Objects.Body.Builder body = Objects.Body.newBuilder().setIndex(index);
    if (encoded != null) {
      makeRoom(encoded.length);
      body.setEncoded(Wire.bytes(encoded));
    } else if (space.isDamaged(id)) {
      body.setDamaged(true).setGivenUp(space.isGivenUp(id));
      body.setAccess(space.knows(id) && space.isRecord(space.position(id)));
    }
    if (encoded == null) {
      elsewhere.explain(id, body);
    }
    frame.addBodies(body);
  }

  private void addFragments(int index, Hash id, byte[] encoded) {
    int offset = offsets.get(index);
    do {
      Fragment fragment = Fragments.cut(id, encoded, offset).setIndex(index).build();
      makeRoom(fragment.getData().size());
      frame.addFragments(fragment);
      offset = Fragments.end(fragment);
    } while (offset < encoded.length);
  }

  private void makeRoom(int bytes) {
    int limit = offsets.isEmpty() ? FRAME_BYTES : Fragments.BYTES;
    if (frameBytes > 0 && frameBytes + bytes > limit) {
      endFrame();
      frame = Objects.newBuilder();
      frameBytes = 0;
    }
    frameBytes += bytes;
    totalBytes += bytes;
    check(totalBytes <= MAX_BYTES, "more than 4 MiB was asked for at once");
  }
}
