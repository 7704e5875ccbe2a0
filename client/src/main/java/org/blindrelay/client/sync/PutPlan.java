package org.blindrelay.client.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Put;

/** The order in which one space's bodies go up: each after its needs, and attachments last. */
final class PutPlan {
  private static final int FRAME_BYTES = 64 * 1024;

  private record Step(Hash id, boolean isPart) {}

  private final Holdings holdings;
  private final Hash space;
  private final Deque<Step> plain = new ArrayDeque<>();
  private final Deque<Step> withAttachments = new ArrayDeque<>();
  private final Set<Hash> behindAttachments = new HashSet<>();

  PutPlan(Holdings holdings, Hash space) {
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
    parts.forEach(part -> steps.add(new Step(part, true)));
    steps.add(new Step(item.id(), false));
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
    Deque<Step> steps = plain.isEmpty() && attachmentsToo ? withAttachments : plain;
    SpaceStore stored = holdings.store().space(space);
    boolean any = !steps.isEmpty();
    int bytes = 0;
    while (!steps.isEmpty() && bytes < FRAME_BYTES) {
      if (steps.element().isPart && put.getItemsCount() > 0) {
        break; // A frame's parts are taken first, and these may need the grant among its items.
      }
      Step step = steps.remove();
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
