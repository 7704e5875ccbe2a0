package org.blindrelay.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Put;

/** The order in which one space's bodies go up: each after its needs, and attachments last. */
final class PutPlan {
  /** A link that drops loses the frame that it was sending. */
  static final int SMALL_FRAME_BYTES = 64 * 1024;

  /** Each frame costs every replica a receipt and an fsync. With one more item, it still fits. */
  static final int LARGE_FRAME_BYTES = 512 * 1024;

  private record Step(Hash id, boolean isPart, boolean isRecord) {}

  private final Holdings holdings;
  private final Hash space;
  private final int frameBytes;
  private final Deque<Step> plain = new ArrayDeque<>();
  private final Deque<Step> withAttachments = new ArrayDeque<>();
  private final Set<Hash> behindAttachments = new HashSet<>();

  PutPlan(Holdings holdings, Hash space, int frameBytes) {
    this.frameBytes = frameBytes;
    this.holdings = holdings;
    this.space = space;
  }

  /** Adds an item, after any that it needs, with those of its parts that must be sent. */
  void add(Item item, List<Hash> parts) {
    boolean waits = !parts.isEmpty() || item.needs().stream().anyMatch(behindAttachments::contains);
    Deque<Step> steps = waits ? withAttachments : plain;
    if (waits) {
      behindAttachments.add(item.id());
    }
    parts.forEach(part -> steps.add(new Step(part, true, false)));
    steps.add(new Step(item.id(), false, item instanceof Statement));
  }

  boolean isEmpty() {
    return plain.isEmpty() && withAttachments.isEmpty();
  }

  /** The first ids of the parts, or of the items, that are yet to be sent. */
  List<Hash> upcoming(boolean parts, int limit) {
    return Stream.concat(plain.stream(), withAttachments.stream())
        .filter(step -> step.isPart == parts)
        .limit(limit)
        .map(Step::id)
        .collect(Collectors.toList());
  }

  /** Leaves these out, and returns whether any was yet to be sent. */
  boolean drop(Set<Hash> ids) {
    boolean any = plain.removeIf(step -> ids.contains(step.id));
    return withAttachments.removeIf(step -> ids.contains(step.id)) || any;
  }

  /**
   * Fills the next frame, and returns whether there was anything to put in it. Its items' ids are
   * added to {@code items}.
   */
  boolean next(Put.Builder put, List<Hash> items, boolean attachmentsToo) {
    SpaceStore stored = holdings.store().space(space);
    boolean any = false;
    boolean hasRecord = false;
    for (int bytes = 0; bytes < frameBytes; any = true) {
      Deque<Step> steps = plain.isEmpty() && attachmentsToo ? withAttachments : plain;
      // A frame's parts are taken first, and these may need a grant among its items.
      if (steps.isEmpty() || (steps.element().isPart && hasRecord)) {
        break;
      }
      Step step = steps.remove();
      hasRecord |= step.isRecord;
      byte[] body = step.isPart ? stored.part(step.id) : stored.body(step.id);
      if (body != null) {
        bytes += body.length;
        if (step.isPart) {
          put.addParts(Wire.bytes(body));
        } else {
          put.addItems(Wire.bytes(body));
          items.add(step.id);
        }
      }
    }
    return any;
  }
}
