package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verified;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.LogOrder;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches items by id, verifies them, and stores them in the order given, each after its parts.
 * Parts are asked for as soon as their item is here, and stored as they come, so the link stays
 * full and an interrupted attachment resumes. Memory is bounded by the intake's window.
 *
 * <p>An item's parts are all looked up only when it arrives and just before it is stored. A part
 * that arrives leads only to its own children, so the work is linear in the number of parts.
 */
final class Fetcher {
  static final int GET_BYTES = 512 * 1024;
  private static final int MIN_WEIGHT = 256;
  private static final int PARTS_PER_GET = 8;
  private static final int ERASURES_PER_GET = ItemBatch.MAX_BYTES / Item.MAX_BYTES - 1;

  /** Later items' parts are looked up only while fewer than this wait to be asked for. */
  private static final int PARTS_AHEAD = 64;

  /** An item or part to fetch. */
  static final class Want {
    final Hash id;
    private final boolean isPart;
    private int weight;
    private boolean streamed;

    /** Whether its weight counts against the window. */
    private boolean counted;

    private boolean settled;
    private boolean rechecked;

    /** Whether it is an erasure that is fetched ahead of its place, and so was not listed. */
    private boolean isEarly;

    /** Whether the source says that the item, which it cannot read, is an access record. */
    private boolean isRecord;

    private @Nullable Verified verified;
    private String failure = "";

    /** For a part, the item that first named it. */
    private @Nullable Want owner;

    /** For an item, how many of the parts that it first named are yet to come. */
    private int partsToCome;

    /** For the oldest item, parts that it lacked when it was last looked at. */
    private List<Hash> lacked = List.of();

    private Want(Hash id, int weight, boolean isPart) {
      this.id = id;
      this.weight = Math.max(MIN_WEIGHT, weight);
      this.isPart = isPart;
    }

    static Want item(Hash id, int weight) {
      return new Want(id, weight, false);
    }

    static Want part(Hash id) {
      return new Want(id, Part.MAX_BYTES, true);
    }
  }

  /** The end of one {@link #add}. */
  private record Mark(long items, Consumer<Boolean> reached) {}

  private final Intake intake;
  private final VerifiedStore verifiedStore;
  private final Hash space;
  private final Source source;
  private final Deque<Mark> marks = new ArrayDeque<>();
  private final Deque<Want> unasked = new ArrayDeque<>();
  private final Deque<Want> asked = new ArrayDeque<>();

  /** Items that are here, and may have parts to ask for. */
  private final Deque<Want> unexamined = new ArrayDeque<>();

  private final Deque<Want> unaskedParts = new ArrayDeque<>();
  private final Set<Hash> triedErasures = new HashSet<>();
  private final Set<Hash> triedParts = new HashSet<>();
  private final Set<Hash> awaitedParts = new HashSet<>();

  /** What the source has never heard of. It may have lost its disk since it listed them. */
  private final Set<Hash> unknown = new HashSet<>();

  /** Parts that the source has given up. */
  private final Set<Hash> givenUp = new HashSet<>();

  private long itemsAdded;
  private long itemsDone;
  private long askedBytes;
  private int openParts;
  private boolean streamGoesOn;
  private boolean withParts = true;
  private boolean passable = true;

  Fetcher(Intake intake, Hash space, Source source) {
    this.intake = intake;
    this.verifiedStore = intake.verifiedStore();
    this.space = space;
    this.source = source;
  }

  /** Leaves records' parts alone. A bundle is never stored without its attachments. */
  Fetcher withoutParts() {
    withParts = false;
    return this;
  }

  /**
   * Expects these without asking, and returns what takes their frames. They must then be {@link
   * #add}ed. A null is an item that is not wanted after all.
   */
  Consumer<Frame> expect(List<@Nullable Want> streamed, int bytes) {
    for (Want want : streamed) {
      if (want != null) {
        want.streamed = true;
      }
    }
    return new Reply(
        streamed, bytes + (long) streamed.size() * MIN_WEIGHT * ItemBatch.MAX_RIDING_PARTS);
  }

  /**
   * Fetches these after all that was added before. {@code reached} is then told whether the reader
   * may move its cursor past everything so far.
   */
  void add(List<Want> wants, Consumer<Boolean> reached) {
    for (Want want : wants) {
      if (want.isPart) {
        queuePart(want);
      } else {
        unasked.add(want);
        itemsAdded++;
      }
    }
    marks.add(new Mark(itemsAdded, reached));
    pump();
  }

  private void pump() {
    do {
      askForItems();
    } while (passMark() || storeFirst());
    while (unaskedParts.size() < PARTS_AHEAD && !unexamined.isEmpty()) {
      queueParts(unexamined.remove());
    }
    int maxOpenParts = Math.max(PARTS_PER_GET, intake.windowBytes() / 2 / Part.MAX_BYTES);
    while (!unaskedParts.isEmpty() && openParts + PARTS_PER_GET / 2 <= maxOpenParts) {
      List<Want> batch = new ArrayList<>();
      while (batch.size() < PARTS_PER_GET && openParts < maxOpenParts && !unaskedParts.isEmpty()) {
        batch.add(unaskedParts.remove());
        openParts++;
      }
      get(batch);
    }
  }

  /** The last mark also waits for parts that belong to no item. */
  private boolean passMark() {
    Mark mark = marks.peek();
    boolean awaitsParts = !awaitedParts.isEmpty() || streamGoesOn;
    if (mark == null || mark.items > itemsDone || (asked.isEmpty() && awaitsParts)) {
      return false;
    }
    marks.remove().reached.accept(passable);
    return true;
  }

  private void askForItems() {
    // Waiting for half the window to drain keeps requests large.
    int window = intake.windowBytes();
    if (askedBytes > window / 2) {
      return;
    }
    while (!unasked.isEmpty() && askedBytes < window) {
      List<Want> batch = new ArrayList<>();
      long limit = Math.min(askedBytes + intake.getBytes(), window);
      while (!unasked.isEmpty() && askedBytes < limit && batch.size() < ItemBatch.MAX_IDS) {
        Want want = unasked.remove();
        asked.add(want);
        askedBytes += want.weight;
        want.counted = true;
        Verified here = want.streamed ? null : intake.setAside(space, want.id);
        if (here != null) {
          arrived(want, here);
        } else if (!want.streamed) {
          batch.add(want);
        }
      }
      if (!batch.isEmpty()) {
        get(batch);
      }
    }
  }

  /** From now on the item counts for its own size, and no longer for its parts. */
  private void arrived(Want want, Verified verified) {
    Item item = verified.item();
    want.verified = verified;
    want.settled = true;
    int weight = Math.max(MIN_WEIGHT, item.encoded().length);
    askedBytes += want.counted ? weight - want.weight : 0;
    want.weight = weight;
    if (!item.parts().isEmpty()) {
      unexamined.add(want);
    }
  }

  /** Queues those of an item's missing parts that have not been tried, and returns them all. */
  private List<Hash> queueParts(Want want) {
    return queueParts(want, this::missingParts);
  }

  private List<Hash> queueParts(Want want, Function<Item, List<Hash>> findMissing) {
    Verified here = want.verified;
    List<Hash> missing;
    try {
      missing =
          here == null || stored().holds(want.id) ? List.of() : findMissing.apply(here.item());
    } catch (FormatException e) {
      want.failure = String.valueOf(e.getMessage());
      want.verified = null;
      return List.of();
    }
    for (Hash id : missing) {
      if (!triedParts.contains(id)) {
        Want part = Want.part(id);
        part.owner = want;
        want.partsToCome++;
        queuePart(part);
      }
    }
    return missing;
  }

  private List<Hash> missingParts(Item item) {
    return withParts || item.isContent() ? intake.missingParts(item) : List.of();
  }

  private void queuePart(Want part) {
    if (triedParts.add(part.id)) {
      awaitedParts.add(part.id);
      unaskedParts.add(part);
    }
  }

  /** Asks for items, or for parts. */
  private void get(List<Want> batch) {
    List<Hash> ids = new ArrayList<>();
    batch.forEach(want -> ids.add(want.id));
    Want first = batch.get(0);
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(space)).setRecheck(first.rechecked);
    if (first.isPart) {
      get.setParts(Wire.bytes(ids)).setColdTier(intake.coldTierFor(space, ids));
    } else {
      get.setItems(Wire.bytes(ids)).setWithParts(intake.takesRidingParts());
    }
    source.ask(
        Frame.newBuilder().setGet(get),
        new Reply(new ArrayList<>(batch), batch.stream().mapToLong(want -> want.weight).sum()));
  }

  /** Takes the frames that answer one Get, or follow one listing. */
  private final class Reply implements Consumer<Frame> {
    private final List<@Nullable Want> open;
    private long ridingBytesLeft;
    private int partsSeen;

    /** For the parts that those so far name, the top part above each. */
    private final Map<Hash, Hash> tops = new HashMap<>();

    /** The parts that its items so far name. */
    private final Set<Hash> roots = new HashSet<>();

    Reply(List<@Nullable Want> batch, long ridingBytes) {
      open = batch;
      ridingBytesLeft = ridingBytes;
    }

    @Override
    public void accept(Frame frame) {
      check(frame.hasObjects(), "the reply is not the objects asked for");
      intake.receiving(frame.getSerializedSize());
      boolean trails =
          frame.getObjects().getTrailingParts() > 0 && frame.getObjects().getBodiesCount() == 0;
      for (ByteString riding : frame.getObjects().getPartsList()) {
        ridingBytesLeft -= Math.max(MIN_WEIGHT, riding.size());
        if (ridingBytesLeft >= 0) {
          storeRiding(riding.toByteArray(), trails);
        }
      }
      partsSeen += frame.getObjects().getPartsCount();
      if (frame.getObjects().getTrailingParts() > 0) {
        streamGoesOn = partsSeen < frame.getObjects().getTrailingParts() && ridingBytesLeft >= 0;
      }
      for (Objects.Body body : frame.getObjects().getBodiesList()) {
        check(body.getIndex() >= 0 && body.getIndex() < open.size(), "an object was not asked for");
        Want want = open.set(body.getIndex(), null);
        if (want != null) {
          take(want, body);
          if (want.verified != null) {
            roots.addAll(want.verified.item().parts());
          }
        }
      }
      pump();
    }

    /**
     * An item that needs a part which is passed over will find it missing, and ask for it. One that
     * trails must have been named, or an erasure could not find it if what names it was lost.
     */
    private void storeRiding(byte[] encoded, boolean trails) {
      Part part;
      try {
        part = Part.decode(encoded);
      } catch (FormatException e) {
        return;
      }
      if (trails && !roots.contains(part.id()) && !tops.containsKey(part.id())) {
        return;
      }
      Hash top = tops.getOrDefault(part.id(), part.id());
      part.children().forEach(child -> tops.put(child, top));
      if (!erasures().isLost(top)) {
        storePart(part);
      }
    }
  }

  /** Whether another source has brought the item meanwhile, without what it has lost. */
  private boolean isHereErased(Want want) {
    Item item = want.verified == null ? null : want.verified.item();
    return item != null
        && (item.isContent() || item.isCache())
        && erasures().lists(want.id)
        && stored().holds(want.id);
  }

  private ErasureIndex erasures() {
    return verifiedStore.access(space).erasures();
  }

  private void storePart(Part part) {
    if (!stored().holdsPart(part.id())) {
      stored().addPart(part);
    }
  }

  private void take(Want want, Objects.Body body) {
    if (want.isPart
        && !body.getColdPack().isEmpty()
        && intake.takesCold(want.id, PackKey.decode(space, body.getColdPack().toByteArray()))) {
      settle(want);
      return;
    }
    ByteString encoded = body.getEncoded();
    if (encoded.isEmpty() && !body.getDamaged()) {
      unknown.add(want.id);
    } else if (body.getGivenUp()) {
      givenUp.add(want.id);
    }
    want.isRecord = body.getDamaged() && body.getAccess();
    try {
      check(!encoded.isEmpty(), "the source has no readable copy");
      if (want.isPart) {
        Part part = Part.decode(encoded.toByteArray());
        check(part.id().equals(want.id), "its bytes do not match its id");
        storePart(part);
        if (want.owner != null && isHereErased(want.owner)) {
          verifiedStore.eraser().discard(space, List.of(part.id()));
        } else if (want.owner != null && !part.children().isEmpty()) {
          queueParts(want.owner, item -> intake.missingParts(item, List.of(want.id)));
        }
      } else {
        Verified verified = intake.verify(space, encoded);
        check(verified.item().id().equals(want.id), "its bytes do not match its id");
        arrived(want, verified);
        intake.setAside(verified);
      }
    } catch (FormatException e) {
      if (!encoded.isEmpty() && !want.rechecked) {
        want.rechecked = true;
        get(List.of(want));
        return;
      }
      want.failure = String.valueOf(e.getMessage());
    }
    settle(want);
  }

  private void settle(Want want) {
    want.settled = true;
    if (want.isPart) {
      openParts--;
      awaitedParts.remove(want.id);
      if (want.owner != null) {
        want.owner.partsToCome--;
      }
    }
  }

  /** Stores or gives up on the oldest item, if its turn has come. */
  private boolean storeFirst() {
    Want want = asked.peek();
    if (want == null || !want.settled || want.partsToCome > 0 || awaitsAny(want.lacked)) {
      return false;
    }
    if (lacksErasures(want) && askForErasures()) {
      return false;
    }
    List<Hash> missing = new ArrayList<>(queueParts(want));
    if (!Collections.disjoint(awaitedParts, missing)) {
      want.lacked = missing;
      return false;
    }
    Verified verified = want.verified;
    if (verified != null && !stored().holds(want.id)) {
      try {
        store(verified, missing);
      } catch (FormatException e) {
        want.failure = String.valueOf(e.getMessage());
      }
    }
    if (!want.failure.isEmpty() && !want.isEarly && !stored().holds(want.id)) {
      check(
          !unknown.contains(want.id) || stored().knows(want.id),
          "the source no longer has what it listed");
      passable &= intake.giveUpOnItem(space, want.id, want.failure);
      if (want.isRecord || (verified != null && isRecordAfterHole(verified.item()))) {
        intake.lacksRecord(space, want.id);
      }
    }
    want.verified = null;
    askedBytes -= asked.remove().weight;
    itemsDone += want.isEarly ? 0 : 1;
    return true;
  }

  private boolean lacksErasures(Want want) {
    return want.verified != null && !verifiedStore.missingErasures(want.verified.item()).isEmpty();
  }

  /**
   * Puts first in line the erasures that waiting items name, which follow those in the source's
   * log. Returns whether there are any that it has not tried.
   */
  private boolean askForErasures() {
    List<Want> batch = new ArrayList<>();
    for (Want want : asked) {
      Verified here = want.verified;
      for (Hash id : here == null ? List.<Hash>of() : verifiedStore.missingErasures(here.item())) {
        if (batch.size() < ERASURES_PER_GET && triedErasures.add(id)) {
          batch.add(Want.item(id, MIN_WEIGHT));
        }
      }
    }
    for (Want erasure : batch) {
      erasure.isEarly = true;
      erasure.counted = true;
      askedBytes += erasure.weight;
      asked.addFirst(erasure);
    }
    if (!batch.isEmpty()) {
      get(batch);
    }
    return !batch.isEmpty();
  }

  /** Drops settled parts from the list's end, so that each is looked at about once. */
  private boolean awaitsAny(List<Hash> parts) {
    while (!parts.isEmpty() && !awaitedParts.contains(parts.get(parts.size() - 1))) {
      parts.remove(parts.size() - 1);
    }
    return !parts.isEmpty();
  }

  private boolean isRecordAfterHole(Item item) {
    return item instanceof Statement record
        && record.isAccessRecord()
        && !verifiedStore.missingNeeds(item).isEmpty();
  }

  /** {@code missing} are the parts that the source could not supply. */
  private void store(Verified verified, List<Hash> missing) {
    Item item = verified.item();
    List<Hash> holes = new ArrayList<>(item.needs());
    holes.removeIf(stored()::knows);
    check(
        (holes.isEmpty() || (item instanceof Bundle && holes.stream().allMatch(intake::excuses)))
            && verifiedStore.missingErasures(item).isEmpty(),
        Intake.NEED_IS_ABSENT);
    if (intake.mayLackParts(item)) {
      missing.clear();
    } else if (item instanceof Statement) {
      // A record may come without its sheets, and a snapshot's body may have been reclaimed.
      missing.removeIf(unknown::contains);
    }
    if (!Collections.disjoint(unknown, missing)) {
      if (!intake.sourceMayLackParts()) {
        unknown.add(item.id());
      }
      throw new FormatException("the source lacks one of its attachments");
    }
    for (Hash part : missing) {
      check(
          givenUp.contains(part)
              ? intake.doWithoutPart(item, part)
              : intake.giveUpOnPart(item, part),
          "the source has no readable copy of one of its parts");
    }
    if (intake.storesInLog()) {
      holes.forEach(need -> new LogOrder(verifiedStore.store()).await(space, need));
    }
    intake.store(verified);
  }

  private SpaceStore stored() {
    return verifiedStore.store().space(space);
  }
}
