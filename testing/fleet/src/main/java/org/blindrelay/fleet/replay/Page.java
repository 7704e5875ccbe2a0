package org.blindrelay.fleet.replay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/** One replica's listing of a space, its stream, and the fetching of what that left out. */
final class Page {
  private static final int ITEMS_PER_GET = 16;
  private static final int PARTS_PER_GET = 32;

  private final Connection connection;
  private final HeldSpace space;
  private final int slot;
  private final Cursor from;
  private final List<Hash> wantedParts = new ArrayList<>();
  private @Nullable Listing listing;
  private List<Hash> ids = List.of();
  private int bodies;
  private int partsToCome;

  Page(Connection connection, HeldSpace space, int slot) {
    this.connection = connection;
    this.space = space;
    this.slot = slot;
    this.from = space.cursors[slot];
  }

  void listed(Listing given) {
    listing = given;
    ids = Wire.hashes(given.getIds());
    given.getStreamedList().forEach(index -> space.add(ids.get(index)));
  }

  void streamed(Objects objects) {
    partsToCome += (bodies == 0 ? objects.getTrailingParts() : 0) - objects.getPartsCount();
    bodies += objects.getBodiesCount();
    if (objects.getTrailingParts() == 0) {
      wantPartsOf(objects);
    }
  }

  private void wantPartsOf(Objects items) {
    for (Objects.Body body : items.getBodiesList()) {
      if (!Bundle.isBundle(new byte[] {body.getEncoded().byteAt(0)})) {
        Item item = Item.parseStored(space.id, body.getEncoded().toByteArray());
        wantedParts.addAll(item.isContent() ? item.parts() : List.of());
      }
    }
  }

  boolean isListed() {
    return listing != null;
  }

  /** Whether the listing and all its stream have come. */
  boolean isHere() {
    return listing != null && bodies >= listing.getStreamedCount() && partsToCome <= 0;
  }

  boolean hasNews() {
    return !ids.stream().allMatch(space::holds);
  }

  /** The last item that it listed, or null. */
  @Nullable Hash last() {
    return ids.isEmpty() ? null : ids.get(ids.size() - 1);
  }

  /** Moves the cursor past the listing, and fetches what the device lacks of it. */
  void fetchRest(Runnable done) {
    if (requireNonNull(listing).getStatus() != Listing.Status.FOLLOWS) {
      throw new IllegalStateException("a replica's listing was " + listing.getStatus().name());
    }
    List<Hash> wanted = ids.stream().filter(id -> !space.holds(id)).toList();
    Cursor cursor = from;
    for (Hash id : ids) {
      cursor = cursor.then(id);
      space.listed(id, slot);
    }
    space.cursors[slot] = cursor;
    Countdown items = new Countdown(() -> fetchParts(done));
    for (List<Hash> some : Chunks.of(wanted, ITEMS_PER_GET)) {
      get(Get.newBuilder().setItems(Wire.bytes(some)), some.size(), items.andOne());
    }
    items.run();
  }

  private void fetchParts(Runnable done) {
    Countdown parts = new Countdown(done);
    for (List<Hash> some : Chunks.of(wantedParts, PARTS_PER_GET)) {
      get(Get.newBuilder().setParts(Wire.bytes(some)), some.size(), parts.andOne());
    }
    parts.run();
  }

  private void get(Get.Builder get, int count, Runnable done) {
    int[] left = {count};
    connection.ask(
        Frame.newBuilder().setNode(space.members.get(slot)).setGet(get.setSpace(space.wireId)),
        reply -> {
          if (reply.hasRefusal()) {
            get(get, count, done);
            return;
          } else if (get.getParts().isEmpty()) {
            wantPartsOf(reply.getObjects());
          }
          left[0] -= reply.getObjects().getBodiesCount();
          if (left[0] == 0) {
            done.run();
          }
        });
  }
}
