package org.blindrelay.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.JoinRequest;
import org.jspecify.annotations.Nullable;

/**
 * The requests to join that a node keeps, with their answers, within a fixed amount of memory. The
 * oldest give way. Losing one costs only time, since its device asks again.
 */
final class JoinSlots {
  static final int MAX_BYTES = 16 << 20;

  /** One holder of an invitation cannot crowd out the others. */
  static final int MAX_PER_INVITATION = 4;

  /** A request that was handed out and not answered is offered again after this long. */
  static final int LENT_MILLIS = 20_000;

  private static final int OVERHEAD_BYTES = 512;

  private static final class Slot {
    final JoinRequest request;
    ByteString answer = ByteString.EMPTY;
    long lentUntil = Long.MIN_VALUE;

    Slot(JoinRequest request) {
      this.request = request;
    }

    int bytes() {
      return OVERHEAD_BYTES + request.getSerializedSize() + answer.size();
    }
  }

  private final Map<Hash, Slot> slots = new LinkedHashMap<>();
  private final Map<ByteString, List<Hash>> byInvitation = new HashMap<>();
  private long bytes;

  /** Hands over an answer once. Empty if there is none yet, and null if the request is not here. */
  @Nullable ByteString takeAnswer(Hash id) {
    Slot slot = slots.get(id);
    if (slot != null && !slot.answer.isEmpty()) {
      remove(id);
    }
    return slot == null ? null : slot.answer;
  }

  /** Only for a request that is not here. */
  void add(Hash id, JoinRequest request) {
    Slot slot = new Slot(request);
    slots.put(id, slot);
    bytes += slot.bytes();
    List<Hash> same =
        byInvitation.computeIfAbsent(request.getInvitation(), key -> new ArrayList<>(1));
    same.add(id);
    if (same.size() > MAX_PER_INVITATION) {
      remove(same.get(0));
    }
    trim();
  }

  void answer(Hash id, ByteString sealed) {
    Slot slot = slots.get(id);
    if (slot != null) {
      bytes += sealed.size() - slot.answer.size();
      slot.answer = sealed;
      trim();
    }
  }

  /** Whether a request is here, has no answer, and no administrator is working on it. */
  boolean isFree(Hash id, long now) {
    Slot slot = slots.get(id);
    return slot != null && slot.answer.isEmpty() && slot.lentUntil <= now;
  }

  /** Some that have no answer: first those that were never lent, then those lent longest ago. */
  List<JoinRequest> lend(int most, long now, boolean evenIfLent) {
    List<Slot> lent =
        slots.values().stream()
            .filter(slot -> slot.answer.isEmpty() && (evenIfLent || slot.lentUntil <= now))
            .sorted(Comparator.comparingLong(slot -> slot.lentUntil))
            .limit(most)
            .toList();
    lent.forEach(slot -> slot.lentUntil = now + LENT_MILLIS);
    return lent.stream().map(slot -> slot.request).toList();
  }

  private void trim() {
    while (bytes > MAX_BYTES) {
      remove(slots.keySet().iterator().next());
    }
  }

  private void remove(Hash id) {
    Slot slot = requireNonNull(slots.remove(id));
    bytes -= slot.bytes();
    List<Hash> same = requireNonNull(byInvitation.get(slot.request.getInvitation()));
    same.remove(id);
    if (same.isEmpty()) {
      byInvitation.remove(slot.request.getInvitation());
    }
  }
}
